# A node that joined after a backup stayed in the restored nodes' views

**Found by** the independent test of the operator's tools, in the fix for [a later node](later-node-uses-restored-cluster.md).

**Symptom.** The restored nodes listed two such nodes as brokers. New aiokafka producers reached them, and lost acknowledged records. Each HTTP append by key with an idempotency key got 503 on the restored nodes.
After the later nodes were erased and had joined again, the added shards had no leader in the views.

**Cause.** A view took the report of any node with the cluster's UID, and only three of its readers left out unknown nodes. The others used its address, its map version and its terms.

**Fix.** A node drops the reports of nodes that its map lacks. One whose map has no peer takes them all, since only they show that its cluster exists or has grown.

**Test.** `scenarios::restored_cluster_keeps_a_later_node_out_of_its_views`.

**Cost.** A node sees a new member only once it has the map with that member, and has probed it.

**What remains.** Later nodes that are a majority of a shard serve the clients that have their addresses (`later_nodes_acknowledge_records`). No fix was attempted. To them the restore equals an outage of their peers, and a refusal can come from a drill,
so they do not exit. From reading: an erased node can take their terms before it has a map, and keeps those until its restart.

**Current tests.** Since `c9a8deef`, a [restored cluster has a new identity](../../decisions/restores.md), and later nodes stop. `later_nodes_stop_before_they_answer_and_change_nothing_in_the_restored_cluster`
and `restored_node_that_starts_before_its_peers_takes_no_map_from_a_later_node` have replaced the scenarios above.
