# A node that was cut off gave a new producer the old partition count

**Found by** the review of [final answers from an old map](../../decisions/map-confirmation.md).

**Symptom.** Two of five nodes were cut off while a topic gained a partition. A producer that started later on one of them put keys into other partitions than its peers.

**Cause.** A side that has a shard's leader or most nodes answers Metadata without the controller, since production must work during its outage.

**Fix.** Before and after the change, all storage nodes are asked for their stored map. The request fails if those that do not confirm it are most of the nodes or of a shard's voters.
Any smaller side refuses Metadata. A node that returns answers Metadata only once it has the map that its peers report. A wait of at most 200 ms was not enough in the test.

A cut that begins between the two checks leaves the change incomplete, as the error says. A retry gets that error too, until the nodes are back. The side without the controller cannot close this gap:
it receives the same messages whether the voters have crashed, in which case it must serve new producers, or have added partitions.

The independent test of this fix found two gaps, [for paused nodes and replay nodes](../replication/paused-node-reports-old-count.md).

**Failed attempt.** A check of the node's view, only before the change, reported success for any cut that it had not noticed yet.

**Tests.** `no_partition_is_added_while_nodes_that_are_cut_off_can_answer_metadata`, `node_that_has_missed_added_partitions_never_reports_the_old_count`,
`side_without_the_controller_serves_production_but_denies_no_added_partition`.

**Cost.** No topic gains partitions while a shard lacks a majority. Each check waits up to 2 s for a node that is down.
