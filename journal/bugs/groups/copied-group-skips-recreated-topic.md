# A branch's or a link's copy of a group skipped records of a recreated topic (partly fixed)

**Found by** a model-written tester: `cutover_loses_recreated_topic_start`, with and without `--branch`. It is a gap in [this fix](recreated-topic-skips-records.md).

**Symptom.** A group ran across its topic's recreation, and had committed one of two partitions. After a cut-over, or in a branch with `--copy-groups`, and with `auto.offset.reset=latest`, it skipped the other's five records.
`group describe` omitted that partition and its lag.

**Cause.** The group's start in such a partition is no stored offset. Only an OffsetFetch that named the partition derived it.

**Fix.** A shard also derives it, from its cluster map, when it lists the offsets of production's groups for a branch, a branch point, `group describe` or the lag metrics.
A cut-over's last OffsetFetch names the link's partitions. A failover uses the link's placeholders, and skipped nothing in the tester's one run.

**Open.** The map has no topics of branches, so a child branch and the lag still omit that start for a group in a branch. The lag also omits it for an agent's group.
The fix to try is to send the topics' names and first offsets in the request. Not attempted.

**Test.** `test_branch_and_lag_have_the_first_offset_of_a_recreated_topic`, whose case `branch` is an expected failure. Branch points and the metrics have no test.
`test_cutover_copies_the_start_of_a_group_that_ran_across_a_recreation` got no offset for the second partition without the fix.

**Cost.** No format changes. A group that never reads the new topic has a lag there, as with an abandoned offset, until its offsets of that topic are deleted.

**Open: a regression of this fix.** A model-written tester's `branch_refused_for_former_consumer` is an expected failure. A group runs across a recreation, and then consumes only another topic.
Once the new topic has deleted a record, a branch with `--at` or `--history` that copies the group is refused (2 of 2 runs). So was a cut-over whose copy started above its source (1 run).
`list_positions` lists the first offset for as long as the group exists, whatever it subscribes to. The fix to try raises such an offset to the branch's start. The present fix stays, since its bug skipped records.
