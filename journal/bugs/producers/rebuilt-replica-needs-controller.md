# A replica that was rebuilt without the controller grants no map lease

**Found by** a model-written tester, with `rebuilt_replica_needs_controller`. It is open. Release 0.4 takes the append.

**Symptom.** Only one shard's three nodes ran, and no voter of the controller. One had its disk replaced and caught up, and then another was killed. The two replicas were in sync, but refused each append.

**Cause.** An [append needs the map lease](resumed-node-uses-old-configs.md). A node that began without a map counts in no poll until the controller has confirmed its map.

**Rejected,** by reasoning. Confirming the map once all other voters of one of the node's shards have answered. That finds each enforced change, but a poll's answer also counts for
`Freshness::Majority`. If nodes 1, 2, 3 and 6 of seven had a change, and node 6 then took its map from nodes 5 and 7, the majority 4 to 7 would confirm the old one.
An enforcement that has counted the node before its erasure can also end after that confirmation.

**Fix to try.** A second field in `MapState` that counts for leases alone, set after that confirmation and after the longest enforcement.
