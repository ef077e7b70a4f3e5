# Valid records were refused after a purge

**Found by** the independent test of the fix for [librdkafka's unstored batch](librdkafka-reports-unstored-batch.md), which caused it.

**Symptom.** A librdkafka producer that was older than a reused name purged a queued record. Its next batch failed with `INVALID_RECORD`.

**Cause.** Every `OUT_OF_ORDER_SEQUENCE_NUMBER` became `INVALID_RECORD`, also above the expected sequence, where librdkafka starts an epoch and retries.

**Fix.** Only a batch that is not ahead of the log gets the other code.

**Test.** `test_librdkafka_goes_on_after_a_purge_under_a_reused_name`.

**Cost.** None.
