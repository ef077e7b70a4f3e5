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
Keeping the segments was rejected, by reasoning: the node could stay full for good.
By reading, it also stalls if the child's survivor has only some of the copies. One scenario that deleted a single copy did not show that.

**Freed records of forks only.** That check covered only topics, so the split was reopened and then waited for a fork's chunks for good. Continuing the child empty was rejected, by reasoning: it would lose
the topics' records that the survivor has in its WAL or in objects. The rewind now drops each fork whose first chunk in such a split is neither there nor copied, and those that inherit from it.
The collector then deletes their logs, and the split finishes. Of a dropped fork or topic, only the pinned ranges count. The command and the audit log name the forks, as they do other lost ones.
The first version failed with "the pin table is not built yet", so the recovery now waits up to 10 s for that table. No message changes: `FindLostForks` also takes stored logs.
`recovery_drops_the_forks_whose_moved_records_the_survivor_has_freed_and_keeps_their_topic` has four cases. With the fix disabled, the split did not end in the two without copies.
It was not run on real nodes, nor with forks by time or continuous forks. By reading, the split still stalls if the only freed chunks are of a base, are pinned below a live topic's start,
or are of a dropped owner that only a stopped or continuous fork pins.

**Open: a regression of that fix.** A model-written tester then ran it on real nodes, but deleted the survivor's segments itself, since the full node freed none. The recovery also dropped a child that inherited only
intact records of an unmoved partition, because its parent had lost another partition (2 of 2 runs). By the code, the rewind removes the ends of all of a freed owner's partitions, and should remove only those of the freed logs.
The fix stays: without it, the topic's moved partitions were unreadable after the same fault (1 run). No test shows this case.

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
  That needs no clock. It would cost a round in each commit, and readers of the intact partitions would wait for the outage or the transaction's timeout. It was built later, as the next section shows.
  So 5 of 6 records after such a commit are an open bug, whatever its response, and no limit. Only a loss between that confirmation and the markers would remain.
- For a commit that was decided earlier, no third outcome was found.
- The claim on restores needs the groups to connect all nodes, since `check_one_time` compares only the members of one group. The initial placements of 2 and 48 shards on six nodes do.
  Two sets of nodes without a common shard or controller could be backed up at different times, and split a transaction. That was not run.

## Confirming the participants before the decision: built, and not kept

Before it decides a commit, the coordinator reads the open transaction under its lease, and has each other shard of it answer one confirmed read. If one does not, the producer gets a retriable error.
It needs no new request. The code and the measurement (`measure_commit`) are in the commit "Confirm the participants' shards before a commit is decided", and the next one removes them.

It works for its case. `forced_recovery_keeps_all_or_none_of_a_transaction_that_commits_during_the_outage` keeps 5 of 6 records without it, and passed all five seeds with it.
The scenario of a commit that precedes the loss still keeps 5 of 6.

**Measured** in the simulator's time, with five seeds: six nodes, six shards, and transactions of six partitions and one group. Real nodes and stock clients were not run.

| Case | Without the confirmation | With it |
| --- | --- | --- |
| No fault: the mean of 100 commits | 14.2 to 15.0 ms | 18.9 to 19.2 ms |
| A participant's leader loses power: the commit | 0.7 to 1.0 s | 0.9 to 2.4 s |
| A participant has no majority for 20 s: the commit | Succeeds after 20.8 to 20.9 s | Succeeds after 20.6 to 20.8 s |
| The same: a reader of an intact partition has the record | After 5.0 to 8.3 s | After 20.6 to 20.8 s |
| The same, with a transaction timeout of 10 s: the commit | Succeeds after 20.8 to 20.9 s | **Aborted**: `PRODUCER_FENCED` after 11.4 to 12.9 s |

The slower failover is probably the prototype's, whose call to a silent leader does not end at the election. That was not traced.

**Why it is not kept.** The last row. Today a commit that reaches its coordinator survives any outage of a participant from which the nodes return. With the confirmation, an outage that outlasts the transaction's timeout aborts it.
By reasoning, a sink with a two-phase commit, such as Flink's, then loses the records of a completed checkpoint, and no disk was lost. That is a more common fault than a forced recovery, which the operator asks for with `--accept-data-loss`.
And every commit takes about 30% longer, while a loss between the confirmation and the markers, or after them, still keeps a part.

**Left to try.** A stored state between open and decided, which does not expire and which only a recovery aborts, would remove the last row. It changes the state file and the protocol, and was not built.
The bug stays open, and both scenarios are expected failures.
