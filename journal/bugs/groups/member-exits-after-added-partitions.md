# `forklog consume --group` exited after a change of the partition count

**Found by** a model-written tester. Release 0.4 has it too.

**Symptom.** After `topic add-partitions`, each member but the leader exited with "orders has no partition 8" if it was assigned a new partition. So did a member whose topic was created again with fewer partitions. Nothing was lost.

**Cause.** Only the leader refreshes its metadata before a rebalance, and a partition that the cached metadata lacked was a final error. The leader also rebalanced only for a higher count.

**Fix.** A group's consumer looks such a partition up again after a backoff, and the leader rebalances for any other count. A single refresh after the assignment was not chosen, since a node can still answer with the old count.

**Test.** `test_members_continue_after_a_change_of_the_partition_count` failed in both cases without the fix.

**Cost.** None.
