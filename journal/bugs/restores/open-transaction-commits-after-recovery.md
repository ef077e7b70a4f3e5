# A transaction that was open during a forced recovery committed without its lost record

**Found by** a model-written tester, also in release 0.4.0: `open_transaction_commits_after_recovery`.

**Symptom.** The coordinator's shard was intact, and a participant's was recovered. A commit after the recovery succeeded with 5 of 6 records.

**Cause.** The coordinator compared only its own term, which shows only its own recovery.

**Fix.** Before it forces any shard, the recovery asks the leader of each intact shard to mark its open transactions that have a participant in a stopped one (`RecordRecovery`).
They can then only be aborted. A stopped shard accepts no write, so a later transaction loses nothing, and no second pass is needed.

**The error code.** Five stock clients committed an open transaction after a recovery of three nodes, and then tried to abort it and run another. None committed the first.

| Client | `INVALID_TXN_STATE` | `INVALID_PRODUCER_ID_MAPPING`, which is now sent |
| --- | --- | --- |
| librdkafka | Fatal | It aborts, and commits the next transaction |
| Java, kafka-python, aiokafka, kafkajs | The producer is unusable | The same |

Six of seven kafka-python producers did not return from the commit with either code, as in its known issue of a coordinator that refuses a connection.

**What remains.** A cluster below protocol version 7 marks nothing.

**After a split.** A transaction that a split had moved, or moves during the recovery, has its parent's term as its start. The recovered child's term could be less than a step above that, so it committed.
A child's forced term is now a step above the highest term that any remaining node has seen (`open_transaction_that_a_split_has_moved_cannot_commit_after_a_forced_recovery`).

**Test.** `test_transaction_with_a_recovered_participant_can_only_be_aborted`.

**Cost.** A recovery needs a leader in each intact shard, and sends one request to each. Such a transaction is refused also if the survivor has lost nothing. Not measured.

A split after the recovery had the reverse effect, since the child's term does not show it. The freeze now marks those transactions (`open_transaction_of_a_forced_recovery_cannot_commit_after_a_split`).
