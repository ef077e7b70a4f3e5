# A consumer that has no record of a partition skips records after a restore (open)

**Found by** a model-written tester: `consumer_without_record_skips`. The manual called such consumers safe.

**Symptom.** A Java or kafka-python consumer started at `latest`, and received no record of a partition before a restore. It skipped the new records below its position. librdkafka did not.

**Cause,** by reasoning. Those clients keep no epoch from ListOffsets, so they [validate](consumer-keeps-offset-across-restore.md) nothing. Once they have new metadata, their fetch equals that of a seek.

**Not built.** `OFFSET_OUT_OF_RANGE` for a fetch with old metadata above the truncation's end. Such a consumer resets to `latest`, so it would skip at least as many records.

**Test.** `test_consumer_that_has_no_record_of_a_partition_skips_none_after_a_restore`, an expected failure for both clients.
