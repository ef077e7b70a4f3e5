# The workload took an unresolved name for an existing fork

**Found by** the simulator, as `NoStaleName` on a Metadata request in two fixed seeds.

**Cause.** A node that cannot resolve a name lists its last known partitions, each with `LEADER_NOT_AVAILABLE` and no replica. The workload read only the topic's error code, and recorded a success.

**Fix.** It records that error. A response with replicas still shows that the fork exists.

**Test.** `fixed_seeds_have_no_violation`, which failed without it.
