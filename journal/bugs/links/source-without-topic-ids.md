# A link from Kafka before 3.1 could append the records of a recreated topic

**Found by** the audit of 0.4.0 (W13), in the code. No such broker was run.

**Cause.** A fetch below version 13 names a topic, and the link noticed another ID only at its next Metadata request.

**Fix.** `link create` and the copier refuse a source that cannot fetch by topic ID. The fetch by name is deleted.

**Test.** `test_source_that_cannot_fetch_by_topic_id_is_refused`, with a proxy that lowers the source's Fetch version.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_source_that_cannot_fetch_by_topic_id_is_refused` with release 0.4.

**Cost.** Such a source cannot be linked, and an existing link from one copies nothing with this release's `link run`.
