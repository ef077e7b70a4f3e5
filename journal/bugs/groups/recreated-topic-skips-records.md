# A running group skipped the first records of a recreated topic

**Found by** a model-written tester, and listed by the audit of 0.4.0: `recreated_topic_skips_records`.

**Symptom.** A librdkafka member with `group.protocol=consumer` and the default `latest` skipped 11 of 12 records.

**Cause.** The deletion revokes the partitions. The new topic has no committed offsets, so the reset policy applies.

**Fix.** Before a shard closes a topic, it stores the topic's name in each group that has members and consumes it. OffsetFetch returns the first offset of a later topic of that name
where the group has committed none. OffsetDelete, DeleteGroups and expiry remove the name. It needs protocol 7.

Two options were not built. The first offset for every group would make a new group with `latest` read the whole topic. Deriving it from the members' subscriptions
fails when a classic client drops the name from its subscription, or its session ends while the topic is missing.

**In a branch,** topics are forks, whose closure reaches no coordinator. So the node that drops one first tells each shard with groups, which commits an entry only if a group of that branch consumes it.
No quota counts these names, so a shard keeps the last 1,024 of all agents. A group without members at the deletion follows its policy, as in Kafka.

**Tests.** `test_running_group_starts_at_the_first_record_of_a_recreated_topic`, `test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic`, and `recreated_topics.rs` in `crates/groups`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_running_group_starts_at_the_first_record_of_a_recreated_topic`, `test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic` with release 0.4.

**Cost.** A deletion takes one more entry in each shard, which visits all its groups; not measured. Such a group stays listed until it expires.
The deletion of a branch's topic takes a confirmed read in each shard with groups, and fails while one has no quorum.
