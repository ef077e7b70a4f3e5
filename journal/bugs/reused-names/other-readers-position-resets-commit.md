# Another reader's old position reset a valid commit

**Found by** the independent test of [an earlier fix](reused-name-skips-records.md), which had caused it.

**Symptom.** After a name's reuse, a kafka-python or aiokafka group that resumed at its commit in the new log got `OFFSET_OUT_OF_RANGE`, and skipped its backlog.

**Cause.** Consumers with the default client ID on one host count as one reader. The copied position of an idle one, or of one whose node had restarted, covered the committed offset.

**Fix.** Before OffsetFetch returns an offset, all nodes forget that reader's positions in earlier logs that cover it. That first fix left a running consumer
of the new log, which was reset at a change of leader. So a reader's position in the new log takes precedence, and its first accepted fetch there shrinks or ends its copies in earlier logs.

A consumer has one connection to a node, so an offset inside the last response of an open connection to the same node is another consumer's. A copy ends when a new connection continues it in the same log, or 7 days after its connection.

**What remains.** A seek to a bound of that response is the request of the old consumer after a timeout whose close has not arrived. One inside it on another node is the request of a paused consumer that has refreshed
its metadata. Accepting either would skip records without an error, so both are refused once.

**Tests.** `pytest::test_commit_in_the_next_log_is_not_taken_for_another_readers_position`, `pytest::test_reader_of_the_next_log_continues_on_a_new_connection`.

**Cost.** Such an OffsetFetch waits up to 200 ms for the other nodes. Not measured. An old consumer that reconnects after another with its client ID has read the new log skips records, as in release 0.2.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
The present rules have `test_seek_is_served_under_name_reuse_wherever_the_last_read_ended` and `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets`.
