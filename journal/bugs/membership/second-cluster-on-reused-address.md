# A new cluster on a stopped node's address took over the first cluster's clients

**Found by** the independent test of the operator's tools. An empty node of a new cluster got the address of a stopped node with the same ID. It
adopted the first cluster's map and passed it to its own `initial_nodes`. Nodes 1 and 2 then existed twice, and up to 280 acknowledged records were lost.
Earlier, a client in a parallel test run had got another cluster's brokers, probably in the same way.

**Cause.** Any process that named a member's ID counted as that member, and an empty node took a map from anyone. A cluster UID alone does not help, since an empty node has none.

**Fix.** A node accepts a member's connection only from the process that answers at its own address for that ID, which it checks by dialing back
once for each process. Any other process is a guest, and may only ask for the map and to join. An empty node adopts an offered map only if that has all its configured addresses,
and no live member has other `initial_nodes` or the ID of one of its own. A new node waits while its seeds are in different clusters.

Taking maps only from configured addresses would have been simpler, but erased initial nodes without seeds could not have rejoined.

**Test.** `scenarios::new_cluster_on_the_address_of_a_stopped_node_stays_separate` and `new_node_waits_while_its_seeds_are_in_different_clusters`.

**Cost.** One more handshake for each pair of processes; its effect on the time to start was not measured. A restarted node that a peer cannot dial is refused by that peer.
An empty node is admitted under a member's ID only at that member's address.

**Not distinguishable.** An empty node whose ID, address and configured peers all equal those of an erased member is that member.
