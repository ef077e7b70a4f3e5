# Two members consumed one partition of a recreated topic

**Found by** a model-written tester: `recreated_topic_has_two_owners`.

**Symptom.** Two exactly-once copiers with `group.protocol=consumer` both copied 43 of 740 records.

**Cause.** Ownership was by topic ID, so the new topic's partitions were free. But a client fetches and commits by name, and continues in the new topic until it revokes the old one.

**Fix.** A member gains no partition whose name and index another member owns in another log. A record keeps no name of a topic that it only revokes, so such a topic counts as the
predecessor of any newer one. A consumer of a reused fork name joins the scope of the members that own its old partitions. No format changes.

**Test.** `partition_of_a_recreated_log_waits_for_the_owner_of_its_name_and_index`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `partition_of_a_recreated_log_waits_for_the_owner_of_its_name_and_index` with the fix disabled.

**Cost.** The partition waits for the old owner's heartbeats, or for its session timeout; not measured.
