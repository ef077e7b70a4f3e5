# A consumer that has no record of a partition skips records after a restore (a limit)

**Found by** a model-written tester: `consumer_without_record_skips`. The manual called such consumers safe.

**Symptom.** A Java or kafka-python consumer started at `latest`, and received no record of a partition before a restore. It skipped the new records below its position. librdkafka did not.

**Cause,** by reasoning. Those clients keep no epoch from ListOffsets, so they [validate](consumer-keeps-offset-across-restore.md) nothing. Once they have new metadata, their fetch equals that of a seek.

**Not built.** `OFFSET_OUT_OF_RANGE` for a fetch with old metadata above the truncation's end. Such a consumer resets to `latest`, so it would skip at least as many records.

**Proof.** Java's source gives a position from ListOffsets no epoch, exactly as it does in `seek`. kafka-python calls its `seek`. Only a received batch sets one, and the partition had none to send. The lost connection makes both clients refresh
their metadata, which can precede the first fetch. So a node receives the same Metadata and Fetch in both histories:

1. The consumer's position is 4 from before the restore, whose end was 2.
2. A consumer seeks to 4 after the restore.

Serving offset 2 does not help, since clients discard records below their position. Refusing both refuses every seek past the truncation's end for good, and `latest` then skips more.
That is the checked argument for [clients without epochs](../../../docs/reference/limits.md#a-consumer-without-leader-epochs-skips-records-after-a-restore), so that limit now names this case. A developer who wrote neither that argument nor this entry's cause compared them with the clients' sources.

**Test.** `test_consumer_that_has_no_record_of_a_partition_skips_none_after_a_restore`, an expected failure for both clients.
