# A test of late appends timed out after an earlier test's pause

**Found by** CI, in three full runs. The test passed alone.

**Symptom.** `test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic` waited 60 s for its append.

**Cause.** An earlier test of the module paused node 1 of the shared cluster. Leadership returns to a preferred leader five election timeouts after it has caught up,
which was during this test. Its raw connection stayed with the former leader: a diagnostic showed the leader change from 3 to 1, and `NOT_LEADER_OR_FOLLOWER` for the topic too.

**Fix.** The test that pauses a node has a cluster of its own. No assertion or timeout changed.

## A second failure in the same module

`test_late_append_without_acks_does_not_reach_a_newer_fork` waited in vain for the end of its connection, once in CI and in 2 of 480 repetitions on a loaded machine.
Neither late append was stored. On a connection with topic traffic, fork work is given up after 25 ms, and by the code such an append is dropped before it is known to be late.
The test now repeats its late appends until the connection ends, and still requires that none is stored.

**Current tests.** Since `c6610158`, a late append [ends any connection](../../decisions/request-order.md), so the test of one that stays open is gone. `test_late_append_without_acks_does_not_reach_a_newer_fork` covers the present rule.
