# A producer's new epoch was refused for good, and a retry got another record's append time

**Found by** model-written testers: `log_append_time_blocks_producer.py`, `append_time_producer_refused_forever.py`, `archived_producer_refused_forever.py` and `archived_retry_has_wrong_append_time.py`.

**Symptom.** Once its last batch was deleted, each record of a producer's new epoch got `INVALID_RECORD`, on a `LogAppendTime` topic or if the producer was archived.

**Cause.** A batch's timestamp bounds show that a new record cannot repeat it. With `LogAppendTime` the upper one was the node's time, so they were ignored, as they were for an archived batch. A retry's append time was that bound, which in the archive is its page's.

**Fix.** From protocol 7, both bounds are the producer's, and the append time has its own field. The bounds also apply to archived batches. The retry of an archived batch gets the append time -1.

**Tests.** `crates/simulator/tests/scenarios/timestamp_bounds.rs`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `new_epoch_follows_a_deleted_batch_of_an_archived_producer` with the fix disabled.

**Cost.** 8 bytes of memory for each recent batch. Not measured.
