# A replica that was rebuilt without the controller granted no map lease

**Found by** a model-written tester, with `rebuilt_replica_needs_controller`. It was a regression: release 0.4 takes the append.

**Symptom.** Only one shard's three nodes ran, and no voter of the controller. One had its disk replaced and caught up, and then another was killed. The two replicas were in sync, but refused each append.

**Cause.** An [append needs the map lease](resumed-node-uses-old-configs.md). A node that began without a map counted in no poll until the controller had confirmed its map.

**Rejected,** by reasoning. Confirming the map once all other voters of one of the node's shards have answered. That finds each enforced change, but a poll's answer also counts for
`Freshness::Majority`. If nodes 1, 2, 3 and 6 of seven had a change, and node 6 then took its map from nodes 5 and 7, the majority 4 to 7 would confirm the old one.
An enforcement that has counted the node before its erasure can also end after that confirmation.

**Fix.** A node grants leases once other nodes have granted it one. Those include a node with each enforced change, so it then has them all.
Leases use the request `GetGrantorState`, and the poll for `Freshness::Majority` still needs the controller's confirmation.
The node stores that map beside the file `cluster-map-unconfirmed`, which keeps both states across a restart.

An enforcement now asks each node twice. A node that is erased after its second answer finds the change on every node that was counted. That race has no test.

**Test.** `test_replica_that_was_rebuilt_without_the_controller_counts_for_appends`, with and without a restart of the rebuilt node.

**Cost.** Protocol version 7. One more round trip in each enforcement, and a directory listing for each stored map. Not measured.

**Check.** A model-written tester found the test [looser in time](../testing/init-precedes-nodes.md#verdict-on-a-replaced-script) than the script.
