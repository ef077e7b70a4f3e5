# A copy of the one-node period led every shard alone

**Found by** the independent test of the operator's tools. A one-node cluster was backed up and grew to three. Node 1, restored from that backup, elected itself
beside the real leaders, and at its third start got all clients. It acknowledged 80 records at used offsets, and they were lost.

**Cause.** A recovery ends when all other members have answered, and the copy named none. The node also never fetched the new map, since its own had no address to ask.

**Fix.** A recovering sole voter waits until its node knows that it has the latest map: 3 s have passed since the start, all members report, and none has a later one. It also
asks the voters of its target, since the map can lag the group. Members offer their map to a node with an older one, and a node whose map has no peer adopts it.

**What cannot be told apart.** With every peer unreachable, the node sees exactly what the restore of a one-node cluster sees, and refusing would make that restore impossible.
It then serves. Once it gets a map with later voters, it stops leading and following, keeps its log, and the status names it as diverged.

**Tests.** `scenarios::copy_of_the_one_node_period_finds_the_current_voters_and_never_leads_alone`, `scenarios::copy_of_the_one_node_period_that_ran_alone_stops_when_its_peers_return`.

**Cost.** A restored one-node cluster serves 3 to 4 s later.
