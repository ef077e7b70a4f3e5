# A commit that waited for a forced recovery succeeded without a lost record

**Found by** a model-written tester, who checked [the argument on pending markers](recovery-empties-split-partitions.md). Release 0.4 has it too.

**Symptom.** One replica of a shard was stopped while librdkafka wrote a transaction to six partitions. The other two were then lost, and the producer called `commit_transaction`, which waited.
After `cluster recover --accept-data-loss`, that call succeeded. Five records were committed, and the sixth did not exist. If the survivor has all records, the commit has all six.

**Cause.** The coordinator's shard is intact, so it decides the commit at once, and repeats the markers until each participant has one. The recovery
[marked only open transactions](open-transaction-commits-after-recovery.md), so the coordinator answered with a success once the recovered shard had its marker.

**Fix.** The part that is committed cannot be withdrawn, so the producer is fenced, with an unknown outcome. `Recovered` would report an abort.

- `RecordRecovery` also marks each incomplete commit with a participant in a stopped shard, and the state machine fences its retries.
- A request can be waiting for the markers while the mark is set. So the coordinator reads the mark again after them, under its lease or from a quorum. The mark is committed before the recovered shard accepts a marker.
- With KIP-890, a retry has the previous epoch, and was answered without any check, also by a coordinator that was itself recovered. It is now fenced too.

**Rejected,** by reasoning: waiting for the `Complete` command, which returns the mark. That adds a Raft round to each commit.

**What remains.** A commit that was complete before the loss can still lose a part, [as any acknowledged record can](recovery-empties-split-partitions.md).

**Tests.** `test_commit_that_waits_for_a_recovery_succeeds_only_with_all_records` and `repeated_commit_is_fenced_after_a_forced_recovery`.

**Cost.** Such a commit is fenced also if the survivor has lost nothing. Each commit takes one more read of its coordinator's shard, which needs no message while the lease is valid.
A coordinator that loses its shard during the markers reads the mark from its successor. At first it answered `NOT_COORDINATOR`, which kafkajs does not repeat:
during drains, a model-written tester found 10 of 20 such commits stored, against 0 of 23 without the fix. That is a race, and has no test. The time of a commit was not measured. No format changes.
