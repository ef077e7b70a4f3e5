# The status was healthy while shards had one replica

**Found by** the independent test of the operator's tools. While a one-node cluster grew, `cluster status --check` and every `/readyz` passed. Replacing node 1's disk by the manual then lost 1,640 of 1,640 records.

**Cause.** Health compared the in-sync replicas with the present voters, and never the voters with three.

**Fix.** The status is `degraded`, and `forklog_under_replicated_shards` counts a shard, while a group has fewer voters than three, or than the nodes of a smaller cluster. The status also asks the controller's leader which of its
voters are in sync. A node is not ready while such a group waits for its copy. A node with the only replica of a group stays ready, or a load balancer could be left with no node for hours.
An erased sole voter now [waits for the operator](../replication/erased-shard-continues-empty.md).

**Test.** `scenarios::growing_cluster_is_degraded_and_its_only_replica_is_not_replaced_by_an_empty_one`.

**Cost.** The second and third node of a cluster are ready only after their copies. Each status sends one more request.
