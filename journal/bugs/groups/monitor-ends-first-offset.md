# A monitor made a group skip the records of a recreated topic

**Found by** a model-written tester: `offset_monitor_ends_recreated_start`. No release has the rule that it broke.

**Symptom.** A topic was recreated while the only member of a group with `latest` and without commits was down. An admin client listed the group's offsets, and the restarted member then skipped the new records.

**Cause.** Any OffsetFetch counted as [a member's first read](latest-group-rereads-recreated-topic.md) while the group had members, also dead ones.

**Fix.** At first it counted only on a connection that had joined the group. Now no OffsetFetch ends the first offset.

**Test.** `offset_fetch_of_a_monitor_does_not_end_the_first_offset`.
