# A copy of the one-node period led every shard alone

**Found by** the independent test of the operator's tools. A one-node cluster was backed up and grew to three. Node 1, restored from that backup, elected itself
beside the real leaders, and at its third start got all clients. It acknowledged 80 records at used offsets, and they were lost.

**Cause.** A recovery ends when all other members have answered, and the copy named none. The node also never fetched the new map, since its own had no address to ask.

**Fix.** A recovering sole voter waits until its node knows that it has the latest map: 3 s have passed since the start, all members report, and none has a later one. It also
asks the voters of its target, since the map can lag the group. Members offer their map to a node with an older one, and a node whose map has no peer adopts it.

That left the case in which no peer reaches the node within 3 s. Its disk is then that of a restored one-node cluster, but its settings are not: the only node of a cluster admits another only
while its settings [name one](../membership/one-node-waits-forever.md). With such settings, a copy whose map has never had another node waits for a peer, and `/readyz` and the log say why. Otherwise it serves.

**What cannot be told apart.** If the settings are restored too, or the copy is a block snapshot, every input of the node equals that of a one-node cluster after a restore or a power loss. Refusing would stop each
of those. Once the node gets a map with later voters, it stops leading and following, keeps its log, and the status names it as diverged.

**Tests.** `scenarios::copy_of_the_one_node_period_finds_the_current_voters_and_never_leads_alone`, `scenarios::copy_of_the_one_node_period_that_no_peer_reaches_waits_for_one`,
`scenarios::wrongly_confirmed_copy_of_the_one_node_period_stops_when_its_peers_return`.

**Cost.** A restored one-node cluster serves 3 to 4 s later.

## Why the rest has no fix

Run A copies a one-node cluster with its settings, and restores it. Run B makes the same copy, grows the cluster, and restores the copy while no peer reaches the node. The growth changed only the disk and the
settings, and the restore undid both. So the node has the same inputs in both runs, and serves in both or in neither. No timeout separates them, since the peers can be away for any time.

With a block snapshot, run A is a power loss, after which a one-node cluster must serve. That holds under current settings too: it gets its seeds before it grows, and must serve while those nodes
are down. Its peers have [3 s to reach it](block-snapshot-serves-at-once.md). With a file copy, refusing was tried for all nodes with `initial_nodes`, and [stopped every restored one-node cluster](../membership/one-node-waits-forever.md).

## Attempt: no clients while a seed is silent

A build kept the client services of a sole member closed until its map had another member, or all its seeds had answered that they have no cluster. It was not kept:

- `restored_first_node_leads_alone.py` still lost its record, since the restored settings have no seed.
- In the documented growth, node 1 restarts with the address of node 2 before that runs. It then acknowledged nothing for the 20 s until node 2 started. Without the wait, it served.
- Three scenarios of `membership/growth.rs` failed, among them `growing_cluster_is_degraded_and_its_only_replica_is_not_replaced_by_an_empty_one`, which has such a restart.

That restart has the disk, the settings and the silent seed of a block snapshot under current settings. So no rule stops only one of them.
