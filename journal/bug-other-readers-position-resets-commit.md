# Another reader's old position reset a valid commit

**Found by** the independent test of [an earlier fix](bug-reused-name-skips-records.md), which had caused it.

**Symptom.** After a name's reuse, a kafka-python or aiokafka group that resumed at its commit in the new log got `OFFSET_OUT_OF_RANGE`, and skipped its backlog.

**Cause.** Consumers with the default client ID on one host count as one reader. The copied position of an idle one, or of one whose node had restarted, covered the committed offset.

**Fix.** Before OffsetFetch returns an offset, all nodes forget that reader's positions in earlier logs that cover it.

**What remains.** A seek, or an offset that the application stores itself, is still refused once in that range, and the copies of a restarted node never expire.

**Test.** `pytest::test_commit_in_the_next_log_is_not_taken_for_another_readers_position`.

**Cost.** Such an OffsetFetch waits up to 200 ms for the other nodes. Not measured.
