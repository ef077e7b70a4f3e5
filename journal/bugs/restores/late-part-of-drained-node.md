# A later backup of a drained node gave the restored cluster a map from its future

**Found by** a model-written tester: `late_part_of_drained_node_is_accepted`.

**Symptom.** `backup verify` accepted the backup. The restored controller refused every request, and the backup's topic was unreadable.

**Cause.** Only the members of a group can show that they were backed up at different times, but the latest map of any part counted.

**Fix.** The latest map is that of a node with replicas. A node with a later one has no replica, and is restored empty.

**Test.** `test_later_part_of_a_node_without_replicas_is_restored_empty`.

**Cost.** None.
