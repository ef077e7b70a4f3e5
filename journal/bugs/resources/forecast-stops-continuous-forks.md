# A forecast, a move or a briefly full disk stopped all continuous forks

**Found by** the independent tests of earlier leads and of the operator's tools. Raising a topic's retention during a burst of 1.6 MB, a rebuild, or balancing onto a small node stopped every continuous fork for good. A full node without a replica refused all forks.

**Cause.** The first exhausted forecast of any node caused the stop. A rate that had lasted 3 s was multiplied by the new retention, and the planner knew nothing of the space that forks need.

**Fix.** A stop frees nothing; it only saves what the forked topics append later. So it now waits until they have appended 3% of the limit under an exhausted budget, which is within the forks' reserve of 10%.
A raised retention starts a new measurement. Balancing leaves a node the headroom of its forks, and a node without a shard has no pin budget.

A rebuild can still exhaust a budget, since a fork must not keep production at two replicas. Ignoring forecasts was rejected: a topic that grows to 60% of a disk would be stopped at 45%, and then need 105%.

**Tests.** `scenarios::briefly_full_disk_stops_no_continuous_fork`, `scenarios::full_disk_without_a_replica_refuses_no_fork`, `core::balancing_leaves_a_node_the_space_that_forks_need`, and a unit test in `disk_forecast.rs`.

**Cost.** Continuous forks can pin 3% of the limit more. No protocol change: until the stop is due, a node reports just enough free space to the controller.
