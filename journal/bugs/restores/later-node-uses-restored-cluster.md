# A node that joined after a backup read and wrote the restored cluster's topics

**Found by** the independent test of the operator's tools.

**Symptom.** Such a node started on its own disk. It listed the abandoned topics, and acknowledged an append to one of them, which was stored in the restored cluster's topic with the same ID.

**Cause.** A node accepts calls from an unknown node with the cluster's UID, which can have joined after its map. So the controller confirmed that node's map, and the shards served it.

**Fix.** A sender that the receiver's map lacks gets a retriable error for requests to shards, for commits, and for the confirmation of its map.

Refusing its other reads of the catalog was tried. A client that still asked that node for Metadata then never found a fork.

**Test.** `scenarios::restored_cluster_answers_no_request_of_a_later_node`.

**Cost.** A node refuses a new member's requests until it has the map with that member.

**A regression beside it.** The fix for old partition counts made Metadata wait for the highest map version of any live node. While the later node ran, the restored nodes therefore closed those connections.
That wait now counts only nodes with a known address, as the fetch of a newer map does. `restored_cluster_answers_no_request_of_a_later_node` checks it.

**Current tests.** Since `c9a8deef`, a [restored cluster has a new identity](../../decisions/restores.md), and later nodes stop. `later_nodes_stop_before_they_answer_and_change_nothing_in_the_restored_cluster`
and `restored_node_that_starts_before_its_peers_takes_no_map_from_a_later_node` have replaced the scenarios above.
