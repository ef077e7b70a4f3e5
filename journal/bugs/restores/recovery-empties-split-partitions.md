# A forced recovery after a split deleted partitions that the survivor had

**Found by** the audit of 0.4.0 (W14), and shown by a model-written tester: `recovery_empties_split_partitions`.

**Symptom.** A replica failed between a split's copy and its import, and the other two were lost. After `cluster recover`, two whole
partitions were empty, although nothing had been appended since.

**Cause.** The child continued empty, and the recovered parent released the partitions because the map called the split finished.

**Fix.** Before it forces any shard, the recovery asks both survivors. If the child lacks the import, and the parent has no release in its
state or in its unapplied entries, `ReopenSplit` makes the split pending again. The ordinary driver then repeats it. The parent's rewind
decides on the forks of those partitions, so they survive too. The child refuses all requests until its import (`AwaitImport`), since a node
can still route by the earlier map.

**Rejected.** Importing in the child's first entry while the split stays finished. The parent would have to hold back its release, its
uploads and its collector, and the rewind would need the parent's offsets for the child. A pending split has all that already.

**Several missed splits.** The map has one pending split for each shard, so at first only the last split of a lineage was reopened, and the others' partitions were empty.
The recovery now reopens them from the latest to the earliest, and each puts the later ones of its two shards in a queue. A finished split makes the next ones pending.

**One missed split, and a later one that is complete.** A parent served the partitions of a queued split, so a split was not reopened if the child of a later one had its import.
`ReopenSplit` now reopens all later splits of both shards in one entry, and each recovered shard's first entry freezes its queued splits, with the bounds that they had. A child that has its import
only finishes again. The parent's rewind uses the ends of those children too, so their forks stay.

**One missed split, and a later one that is imported and not finished.** The recovery did not reopen the former, since nodes can hold the latter's announcement, which would be out of order.
So its partitions were empty. That guard was unnecessary, and is deleted: a node drops an announcement with the first map in which the split is queued, and accepts none for a queued split.
By reading, two more changes were needed, which have no test of their own. The recovery decides by the map without announcements, as the catalog does.
And a running child, whose `FinishSplit` the catalog ignores while its split is queued, repeats it.

A first version of the test kept the survivor's disk full for 20 s. That node freed the segments that its leader had released, so the reopened split could not copy them, and never finished.
Its node often had the child's copies of them, but an erased node became the child's survivor. Of equal replicas, the recovery now takes the one on the parent's survivor, and loses nothing.
If the first retained chunk of a moved partition is neither there nor copied, it counts as a release, and the child continues empty.
Requiring that the newest chunk is missing too failed, since a restart seals that one again from the WAL.
Keeping the segments was rejected, by reasoning: the node could stay full for good. The split still stalls if only forks have sealed chunks in it: `recovery_ends_although_the_survivor_has_freed_the_moved_records_of_only_a_fork` is an expected failure, and no fix was attempted.
By reading, it also stalls if the child's survivor has only some of the copies. One scenario that deleted a single copy did not show that.

**Transactions.** A transaction that the coordinator's survivor had as open could commit afterwards, without the records that were lost. The coordinator now stores the term
in which it started, and accepts only an abort after a forced recovery's step. [An intact coordinator](open-transaction-commits-after-recovery.md) needed another fix.

A transaction that was decided before the recovery can still be kept in part, and by reasoning no recovery can prevent that. Let it have one record in an intact shard, and one that only lost replicas had.
All of it cannot be kept, since the second record exists nowhere. None of it cannot be shown either: readers and forks have seen the first. And once it is complete, no shard has its
participants, so the survivors' disks equal those after a transaction of the first record alone, which must be kept.

A model-written tester, who had not written that proof, accepted it for complete transactions: the two histories leave equal disks, and refusing both means refusing every recovery.
It does not cover a decided transaction whose markers are pending. An intact coordinator still has its participants, so the recovery could at least report it, and does not.
It says nothing about restores either.

The same argument covers pending markers. The coordinator delivers them to each intact participant at once, long before an operator's command, so readers can have seen that part. If all participants
are in stopped shards, their lost replicas can have had the markers and served readers, which leaves the same surviving disks as markers that were never sent. An abort would then remove an acknowledged record that the survivor has.
A restore loses no part, by reasoning: `check_one_time` accepts only a state that crashes could have left, in which a majority has every committed entry. With `--accept-data-loss`, it is a forced recovery.
`forced_recovery_keeps_all_or_none_of_a_decided_transaction` is an expected failure.

**Verdict on pending markers: the argument holds for the records, and not for the commit's response.** A model-written tester, who had not written it, tried to break it. The claim about restores was not checked.

- The records. By reasoning, a recovery can neither complete such a transaction nor abort it: a lost record exists nowhere, and readers can have seen the others. The tester found no third outcome.
- Refusing both histories. Unlike a complete transaction, a pending one is known if its coordinator survives. So this would refuse only recoveries with a decided commit that has a participant in a stopped shard.
  But the lost nodes never return, so those shards would stay stopped for good, and any producer that commits during the outage causes that state. It is no remedy. The recovery could list those transactions, and does not.
- The response. The argument assumes that the commit was acknowledged, but the coordinator answers only after all markers. It also decides a commit after the loss, and the recovery marks only open transactions.
  On six real nodes, [such a commit succeeded after the recovery, with 5 of its 6 records](pending-commit-succeeds-after-recovery.md). Such a commit is now fenced.

**Test.** `survivor_that_lacks_the_import_of_a_finished_split_keeps_the_records_of_its_parent`, which asserted the loss before,
`survivor_that_has_missed_several_splits_keeps_the_records_of_their_ancestor`, `survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both`,
`survivor_that_has_missed_one_split_and_imported_an_unfinished_one_keeps_the_records_of_both`,
`survivor_that_has_freed_the_moved_records_of_a_split_finishes_it_from_the_copies`, `survivor_that_has_freed_the_moved_records_of_a_split_continues_its_child_empty` and `transaction_that_is_open_in_a_forced_recovery_can_only_be_aborted`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `survivor_that_lacks_the_import_of_a_finished_split_keeps_the_records_of_its_parent`, `survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both`, `transaction_that_is_open_in_a_forced_recovery_can_only_be_aborted` with the fix disabled.

**Cost.** Protocol version 7. The moved partitions serve only after the second copy. A transaction's state has up to 13 more bytes. Not measured.

## Second verdict on pending markers

Another model-written tester, who wrote neither the code nor the argument, tried to break it by reading. **It holds for a commit that was decided before the loss, and not for one that is decided during the outage.**

- The argument starts from a decided transaction. But an intact coordinator decides a commit whose participant has had no majority for any length of time, and so exposes the other parts itself.
  It could first confirm each participant's shard, as a node does for kafkajs with `DescribeTransactionBatches`. The transaction would then still be open at the recovery, which aborts it whole.
  That needs no clock. It would cost a round in each commit, and readers of the intact partitions would wait for the outage or the transaction's timeout. It was not built.
  So 5 of 6 records after such a commit are an open bug, whatever its response, and no limit. Only a loss between that confirmation and the markers would remain.
- For a commit that was decided earlier, no third outcome was found.
- The claim on restores needs the groups to connect all nodes, since `check_one_time` compares only the members of one group. The initial placements of 2 and 48 shards on six nodes do.
  Two sets of nodes without a common shard or controller could be backed up at different times, and split a transaction. That was not run.
