# A position below the first offset of a recreated topic was out of range in a copy, and never reached an empty partition's end

**Found by** a model-written tester: `cutover_skips_records_of_recreated_topic` and `recreated_partition_has_no_end`.

**Symptom.** From offset 5, a group read 50 to 54 in the source, and nothing after the cut-over. In an empty partition, librdkafka reported no
end, and kafka-python's position stayed 0.

**Cause.** A recreated topic serves an earlier offset from its first one, but only a record told the client so. A copy does not have that rule.

**Fix.** A fetch below the first offset that finds no record gets a gap batch that ends there. The link raises a group's offset to the copy's
first offset if a fetch shows that the source serves it. An offset that retention has passed stays out of range, as in the source.

**Tests.** `test_offset_of_an_earlier_source_topic_becomes_the_first_offset`, `test_consumer_below_the_first_offset_reaches_the_end_of_an_empty_partition`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_offset_of_an_earlier_source_topic_becomes_the_first_offset` with release 0.4.

**Cost.** One fetch in each round of group offsets, for each partition with such an offset. Not measured.
