# A split batch failed kafka-python's commit with an old `api_version`

**Found by** a model-written tester of the fixes: `split_batch_fails_commit_with_api_version`. No release has it.

**Symptom.** kafka-python with an `api_version` below 2.4 split an oversized batch in a transaction. The commit failed. Nothing was lost.

**Cause.** It sends no software name, so [the refusal](commit-lacks-refused-batch.md) counted as final.

**Fix.** The node also recognizes its default client ID. So it no longer applies the rules for kafkajs either, which failed a reconnection after an abort (`pinned_api_version_fails_after_abort`).

**With its own `client_id`,** it sends the versions of kafkajs, which does not split batches. For such a client the log now records the sequence and the fingerprint of the refused batch's last record.
The commit succeeds once the log has stored that record under that sequence, so nothing depends on the library. A batch above 16 MiB, or above the limit of a fork or a branch's private topic, never reaches its log, and still fails the transaction.

**What remains.** A reconnection after an abort still fails its transaction (`test_unrecognized_kafka_python_reconnects_after_an_abort`). The log must refuse the new connection's batch once, and
[a retriable refusal makes kafkajs lose records](kafkajs-loses-records-after-abort.md). The first correlation ID of a connection was considered as a sign: kafka-python's is 1, and kafkajs's is 0.
But kafkajs keeps its counter across a reconnection, and a wrong guess would lose records.

A restart of its coordinator fails its transaction too, by [the rule for kafkajs](kafkajs-second-send-hides-omitted-batch.md) (`test_unrecognized_kafka_python_commits_after_a_restart`). Its Metadata version differs from kafkajs's
from an `api_version` of 2.1, so those requests no longer count. But its connection to the coordinator carries none.

The last record does not identify a batch. If kafkajs ignores the refusal, and then sends as many records with the same last one and the same explicit timestamp, the commit succeeds, as in release 0.4
(`test_equal_last_record_does_not_replace_an_oversized_batch`, from a model-written tester's `kafkajs_trailer_hides_refused_batch`). A fix needs a digest of all records that is the same for any split. It was not built.

**A suspected loss does not occur.** kafka-python hides a sequence error only by starting an epoch, which needs an `api_version` of 2.5 (`_supports_epoch_bump`), and then it sends its name.
Below that, `classify_batch_error` makes the error fatal. `test_unrecognized_kafka_python_reports_no_commit_after_a_sequence_error` passes on release 0.4 too.

**Tests.** `test_kafka_python_commits_the_parts_of_an_oversized_batch` and `test_other_records_do_not_replace_an_oversized_batch`.

**Cost.** None.
