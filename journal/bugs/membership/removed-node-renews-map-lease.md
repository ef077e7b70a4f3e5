# A revocation succeeded while a removed node could renew a replay node's lease

**Found by** reading. In the simulator, `user drop` succeeded while a replay node reached only a storage node that had been removed during the cut.

**Cause.** A revocation took an unreachable replay node's lease to end once all members had the new map. A removed node that has not learned of its removal is no member, and still grants leases.

**Fix.** In a cluster that has removed a storage node, the revocation names the unreachable replay nodes and fails, as it does for storage nodes.

Requiring a majority behind each lease was rejected: replay nodes would then stop serving live shards when half of the nodes are down.

**Test.** `scenarios::drop_of_a_user_fails_while_a_replay_node_reaches_only_a_removed_node`.

**Cost.** In such a cluster, a revocation must be repeated once the replay node is back or removed.
