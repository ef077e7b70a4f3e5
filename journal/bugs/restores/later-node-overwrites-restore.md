# A node that joined after a backup replaced the restored cluster's map

**Found by** the second independent test of the operator's tools. A cluster was restored without its fourth node, which later started on its own disk. The controller stopped, and in 3 of 10 starts all nodes adopted the abandoned map, so a topic vanished with its records.

**Cause.** A restore keeps the cluster's UID. The node was registered although it had a map, and its reports counted as evidence that the catalog had lost entries.

**Fix.** A node that has a map, and that the controller's confirmed map lacks, is refused until its directory is erased. Only the reports of known nodes raise the highest catalog index.
A node asks its seeds for a map only while it knows no controller that is in its own map.

**Test.** `scenarios::node_that_joined_after_the_backup_changes_nothing_in_the_restored_cluster`.

**Cost.** A node that a forced recovery's map lacks must be erased too.

**An incomplete first fix.** The independent test of it replaced two of three nodes after the backup. The later node's map then listed all peers of node 1 as
removed, and the restored cluster adopted it and deleted its replicas. A peer that still reports now never counts as replaced
(`scenarios::node_that_replaced_members_after_the_backup_changes_nothing_in_the_restored_cluster`). A restored node that starts beside the later node, and before all its peers, still adopted the map, also as the answer of a seed.

**The cause of both.** Maps were ordered by version alone, and a restore gives two histories the same versions. The map now lists the last 1,024 processes that have led the controller, none of which
runs in both. A node takes a map from a node that it does not know only if that map descends from its own. While all its replicas recover it takes none, since the restored cluster may not have
had a leader yet. A copy of a one-node cluster is exempt: it [would otherwise keep leading](restored-first-node-leads-alone.md) beside its peers.

Raising the catalog's index at a restore was rejected. It misses block snapshots, and would hide a controller that is behind its shards.

The test is `scenarios::restored_node_that_starts_before_its_peers_takes_no_map_from_a_later_node`. Each new leader of the controller costs a map change, from protocol 5 on. A single node on a copy
whose peers have all been replaced must now be erased.

**Current tests.** Since `c9a8deef`, a [restored cluster has a new identity](../../decisions/restores.md), and later nodes stop. `later_nodes_stop_before_they_answer_and_change_nothing_in_the_restored_cluster`
and `restored_node_that_starts_before_its_peers_takes_no_map_from_a_later_node` have replaced the scenarios above.
