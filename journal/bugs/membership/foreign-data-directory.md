# A node on another cluster's data directory overwrote all replicas

**Found by** the independent test of the operator's tools. Two clusters had the default `cluster_id`. A node of the first started once on a
directory of the second, won the elections with its higher terms, and replaced all 400 acknowledged records on the intact nodes.

**Cause.** The peer handshake compared only `cluster_id` and `node_id`, which are settings. The random cluster UID was compared only for
maps. So another cluster's reports, pin tables and `CloseTopic` requests were accepted too.

**Fix.** Both handshake frames carry the cluster UID, and a member's connection of any channel is refused if they differ. A node closes the
connections that it made without a UID as soon as it has one. The UID has its own file, written before the first replica, since
`cluster-map` is written later and can be lost. From protocol version 5, a peer that sends no UID is refused.

The node also exits, because clients could bootstrap from it. Each side sees the other as foreign, so the rule is asymmetric: it has no live peer,
the other cluster dials it as a member, and two of its configured contacts (or its only one) are in that cluster and none in its own.
Exiting at the first foreign contact was rejected: one recycled seed address would stop a healthy node.

**Test.** `scenarios::node_on_the_directory_of_another_cluster_exits_and_changes_nothing`, also with a corrupt map.

**Cost.** One more state file, and about 20 bytes in each handshake frame. Nodes of releases 0.1 and 0.2 ignore those bytes, and are not protected.
