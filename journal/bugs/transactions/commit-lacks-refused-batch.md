# A commit succeeded without a refused batch

**Found by** a model-written tester: `commit_succeeds_after_sequence_gap.py` and `recreated_topic_loses_committed_records.py`.

**Symptom.** After one oversized record and an abort, or after a topic's recreation, kafka-python reported commits that had stored nothing. aiokafka committed without the refused partition.

**Cause.** Only the client knew that a batch was refused. aiokafka commits regardless. kafka-python answers the codes 45, 47 and 59 with InitProducerId, which aborts, and then reports success. Both keep a refused batch's sequences across an abort.

**Fix.** Before a node sends a final refusal of a transactional batch, the coordinator commits `RecordRefusal`, and then refuses the commit (protocol 7). If that fails, the refusal becomes retriable. A recreated topic answers `INVALID_TXN_STATE`, and so do kafka-python's sequence errors. A transaction's first batch may skip sequences after an abort in its epoch, once the gap is confirmed.

Two refusals are not recorded. Java and kafka-python split a batch of several records after `MESSAGE_TOO_LARGE`, and a part that is refused for good has one record. A batch without an open transaction in a log whose name is new belongs to an ended transaction.

**Rejected,** by reasoning: aborting and fencing at once, which would make one oversized record fatal for librdkafka and Java.

| Client | After an oversized record | After a recreation |
| --- | --- | --- |
| librdkafka 2.16 | Aborts and continues | Aborts and continues; it was fenced before |
| Java 4.3 | Aborts and continues, or splits the batch | Commits, with the new topic |
| kafka-python 3.0, aiokafka 0.15 | The commit fails. After an abort, the next ones are whole | The commit fails |

**Tests.** `tests/transactions/test_refused_batches.py`, `refused_batch_leaves_only_the_abort_of_its_transaction`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_transactions_are_whole_after_an_oversized_record_and_an_abort`, `test_commit_fails_after_the_recreation_of_a_topic` with release 0.4.

**Cost.** One Raft commit for each refused request. A delayed batch that is finally refused can fail its producer's next transaction. Not measured.
