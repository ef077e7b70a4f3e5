# A removal waits for a destination that has failed

**Found by** the independent test of the cluster's operation.

**Symptom.** Of six nodes, node 6 was paused as `cluster remove 1` began. The moves kept it as their destination, although other nodes were free, and the removal had not finished after 30 s in 4 of 4 runs.
It finished with `rebuild_timeout_ms=12000`, so the default wait should be 5 minutes; that was not measured. It also finishes if node 6 was paused 5 s earlier.

**Cause.** `replace_departing_voters` replaced an incoming voter only once it was `Health::Lost`.

**Fix.** The planner cancels a move once its destination has been down for as long as a new copy would take at `move_rate_mb`, and then chooses
another. Cancelling at once was rejected, without a measurement: each rolling restart would discard copies that have run for an hour.

**Test.** The simulator's `drain_finishes_although_a_destination_has_just_failed`.
