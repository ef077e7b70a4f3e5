# A commit that waited for a forced recovery succeeded without a lost record

**Found by** a model-written tester, who checked [the argument on pending markers](recovery-empties-split-partitions.md). Release 0.4 has it too.

**Symptom.** One replica of a shard was stopped while librdkafka wrote a transaction to six partitions. The other two were then lost, and the producer called `commit_transaction`, which waited.
After `cluster recover --accept-data-loss`, that call succeeded. Five records were committed, and the sixth did not exist. If the survivor has all records, the commit has all six.

**Cause.** The coordinator's shard is intact, so it decides the commit at once, and repeats the markers until each participant has one. The recovery
[marks only open transactions](open-transaction-commits-after-recovery.md), so the coordinator answers with a success once the recovered shard has its marker.

**Open.** No fix was attempted. The part that is committed cannot be withdrawn, but the producer need not be told that the transaction is whole. `RecordRecovery` could also mark each decided commit with a pending marker in
a stopped shard. Its producer would then be fenced, with an unknown outcome, as that of a recovered coordinator is. That would also fence a commit that has lost nothing.

**Test.** `test_commit_that_waits_for_a_recovery_succeeds_only_with_all_records` is an expected failure.
