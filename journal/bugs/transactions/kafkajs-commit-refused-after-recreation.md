# A topic's recreation fails the next commit of kafkajs (open)

**Found by** a model-written tester: `kafkajs_no_fault`, in its mode `recreated`. It is a regression of [the check of retries](kafkajs-retry-loses-records.md).

**Symptom.** A running producer wrote to two topics 1 s after one was recreated. Both sends succeeded, and the commit got `INVALID_TXN_STATE` in 8 of 8 runs, against none before that check.

**Cause.** The node refuses the first append to a reused name with a retriable error, and so it does until the gap before a continued sequence is confirmed. That counts as the trace of a failure.

**Rejected: not recording these errors.** kafkajs partitions this retry again like any other. Release 0.4 records nothing, and so shows the result.
A `sendBatch` had a record for partition 0 of the recreated topic, and one without a key for another topic. The node refused 1 of 8 such sends, and that transaction committed the second record twice.

These options were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| Accept if the refused batch has keys, or is repeated alike | That held in the run above. The repeated record was in another node's request. |
| Accept if all topics of the transaction have one partition | The retry also repeats the share of each node that has not answered yet, under new sequences. |
| Accept the first batch without a retriable error | A delayed batch for the former topic could join the transaction. |

**Test.** `test_recreation_fails_no_commit_with_keys` in `tests/transactions/test_kafkajs_transactions.py` is an expected failure. It passes with release 0.4.
