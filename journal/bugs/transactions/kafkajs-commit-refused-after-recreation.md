# A topic's recreation fails the next commit of kafkajs (open)

**Found by** a model-written tester: `kafkajs_no_fault`, in its mode `recreated`. It is a regression of [the check of retries](kafkajs-retry-loses-records.md).

**Symptom.** A running producer wrote to two topics 1 s after one was recreated. Both sends succeeded, and the commit got `INVALID_TXN_STATE` in 8 of 8 runs, against none before that check.

**Probable cause.** The node refuses the first append to a reused name with a retriable error, which counts as the trace of a failure. The client does repeat the send, so the refusal is safe.

No fix was attempted, and the repository has no test.
