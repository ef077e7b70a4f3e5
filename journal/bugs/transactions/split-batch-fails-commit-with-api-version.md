# A split batch failed kafka-python's commit with an old `api_version`

**Found by** a model-written tester of the fixes: `split_batch_fails_commit_with_api_version`. No release has it.

**Symptom.** kafka-python with an `api_version` below 2.4 split an oversized batch in a transaction. The commit failed. Nothing was lost.

**Cause.** It sends no software name, so [the refusal](commit-lacks-refused-batch.md) counted as final.

**Fix.** The node also recognizes its default client ID. So it no longer applies the rules for kafkajs either, which failed a reconnection after an abort (`pinned_api_version_fails_after_abort`).

**What remains.** With its own `client_id`, it sends the versions of kafkajs, which does not split batches. The commit then still fails, since it could lack a batch.

**A suspected loss does not occur.** kafka-python hides a sequence error only by starting an epoch, which needs an `api_version` of 2.5 (`_supports_epoch_bump`), and then it sends its name.
Below that, `classify_batch_error` makes the error fatal. `test_unrecognized_kafka_python_reports_no_commit_after_a_sequence_error` passes on release 0.4 too.

**Test.** `test_kafka_python_commits_the_parts_of_an_oversized_batch`.

**Cost.** None.
