# Another reader's old position reset a valid commit

**Found by** the independent test of [an earlier fix](bug-reused-name-skips-records.md), which had caused it.

**Symptom.** After a name's reuse, a kafka-python or aiokafka group that resumed at its commit in the new log got `OFFSET_OUT_OF_RANGE`, and skipped its backlog.

**Cause.** Consumers with the default client ID on one host count as one reader. The copied position of an idle one, or of one whose node had restarted, covered the committed offset.

**Fix.** Before OffsetFetch returns an offset, all nodes forget that reader's positions in earlier logs that cover it. That first fix left a running consumer
of the new log, which was reset at a change of leader. So a reader's first accepted fetch of a log also ends its copies in all earlier logs.

**What remains.** A seek, or an offset that the application stores itself, is still refused once in that range if it is the reader's first fetch of the log, and the copies of a restarted node never expire.

**Tests.** `pytest::test_commit_in_the_next_log_is_not_taken_for_another_readers_position`, `pytest::test_reader_of_the_next_log_continues_on_a_new_connection`.

**Cost.** Such an OffsetFetch waits up to 200 ms for the other nodes. Not measured. An old consumer that reconnects after another with its client ID has read the new log skips records, as in release 0.2.
