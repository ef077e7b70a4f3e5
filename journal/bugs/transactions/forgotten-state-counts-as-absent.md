# An evicted abort or transactional ID counted as one that never existed

**Found by** the audit of 0.4.0 and model-written testers: `forgotten_abort_commits_delayed_batch.py` and `evicted_id_unfences_producer.py`.

**Symptom.** After one abort of 2,100 partitions, another producer's delayed, aborted batch committed. After 4,096 new IDs, a fenced producer committed and fenced its successor.

**Cause.** A log confirmed a connection only if it had an entry for the abort. InitProducerId ignored the expected epoch of an unknown ID.

**Fix,** from protocol 7. The coordinator marks each transaction that follows an abort in its epoch, and a log without an entry then assumes one. That state is in the open transaction, so that a transaction of more than 2,048 partitions cannot evict its own confirmations. A commit moves it to the table. InitProducerId with an epoch of an unknown ID gets `PRODUCER_FENCED`.

**Tests.** `delayed_batch_does_not_commit_after_the_eviction_of_its_abort`, `agent_with_many_ids_evicts_only_its_own_idle_ones`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `delayed_batch_does_not_commit_after_the_eviction_of_its_abort`, `agent_with_many_ids_evicts_only_its_own_idle_ones` with the fix disabled.

**Cost.** After an abort, a client that keeps its epoch gets one retriable error in each partition, not only in the aborted ones. An evicted librdkafka producer must be replaced. Not measured.
