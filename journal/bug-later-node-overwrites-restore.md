# A node that joined after a backup replaced the restored cluster's map

**Found by** the second independent test of the operator's tools. A cluster was restored without its fourth node, which later started on its own disk. The controller stopped, and in 3 of 10 starts all nodes adopted the abandoned map, so a topic vanished with its records.

**Cause.** A restore keeps the cluster's UID. The node was registered although it had a map, and its reports counted as evidence that the catalog had lost entries.

**Fix.** A node that has a map, and that the controller's confirmed map lacks, is refused until its directory is erased. Only the reports of known nodes raise the highest catalog index.
A node asks its seeds for a map only while it knows no controller that is in its own map.

**Still open.** If the later node is among the seeds of a restored node, and runs while that one has no controller, its map is still adopted.

**Test.** `scenarios::node_that_joined_after_the_backup_changes_nothing_in_the_restored_cluster`.

**Cost.** A node that a forced recovery's map lacks must be erased too.

**An incomplete first fix.** The independent test of it replaced two of three nodes after the backup. The later node's map then listed all peers of node 1 as
removed, and the restored cluster adopted it and deleted its replicas. A peer that still reports now never counts as replaced
(`scenarios::node_that_replaced_members_after_the_backup_changes_nothing_in_the_restored_cluster`). A restored node that starts beside the later node, and before all its peers, still adopts the map.
