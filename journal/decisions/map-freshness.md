# One read of the map, and one lease

**Problem.** Five mechanisms kept Metadata from an old partition count: a pause detector with a guessed 400 ms, a wait for the newest
reported version, the view's isolation flag, a replay node's lease from any one storage node, and a fixed wait in the change. The majority poll was written twice.
Directed scenarios showed four wrong answers on `3f24e86`:

| History | Answer |
| --- | --- |
| A replay node is cut off together with a storage node | The old count, after the links returned |
| A replay node resumes while it is cut off | The old count |
| A node with an empty disk reaches only a node with an old map | The old count, since both form a majority |
| A topic is created just after a node's removal | That node omits it from the list of topics |

**Chosen.** Metadata needs a lease. Any set of storage nodes that could serve production by itself grants it: most voters of one shard, or most nodes.
Adding partitions already failed while such a set lacked the new map, so each grant includes a node that has it. The change then waits for the earlier leases to end.

| Option, not measured | Assessment |
| --- | --- |
| A lease from the controller | Production would need the controller. |
| A lease from most nodes only | A smaller side that has a shard's quorum must serve production, and each renewal would call half of the cluster. |
| A storage node passes its own lease on to replay nodes | The durations add up, and it is a second rule. |
| Storage nodes renew all the time | It saves a round trip in an occasional Metadata request, but idle nodes would send messages. |
| A lease of 2 s on storage nodes too | During an upgrade, release 0.3 waits only 500 ms for a node that does not confirm. |
| `Leased` instead of `Majority` for an oversized record | A change of configs waits for no lease, so a side with one shard could refuse a valid record. |

A node that is being removed relies on no lease, and polls for each request, since no change waits for it after the removal. A node that has started without a map
counts in no poll until the controller has confirmed its map. [A lease from its peers](../bugs/producers/rebuilt-replica-needs-controller.md) has since come to suffice for leases.

**Failed attempt.** The first version required the lease for forks too. `suspend_ends_a_lease` failed, since a fork must resolve under its descriptor lease alone.

**Cost.** A Metadata request takes a round trip if the node has answered none in 450 ms. On a node that has just been cut off, it waits for up to 2 s before its connection is closed.
Adding partitions takes 0.5 s longer while a storage node is down. A replay node asks three nodes for each renewal instead of one. Fetches do no more work. None of this was measured.
[Appends](../bugs/producers/resumed-node-uses-old-configs.md) have since come to need the lease too.

**Not covered.** A list of topics requires the `FreshMap` that
`read_map` returns, but a refusal does not: `NameResolver::resolve` and the role checks return plain errors, which their callers confirm. DescribeLogDirs had omitted that.

**Tests.** `scenarios::controller::map_leases`.
