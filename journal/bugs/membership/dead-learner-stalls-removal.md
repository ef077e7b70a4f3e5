# A removal waits for a destination that has failed

**Found by** the independent test of the cluster's operation.

**Symptom.** Of six nodes, node 6 was paused as `cluster remove 1` began. The moves kept it as their destination, although other nodes were free, and the removal had not finished after 30 s in 4 of 4 runs.
It finished with `rebuild_timeout_ms=12000`, so the default wait should be 5 minutes; that was not measured. It also finishes if node 6 was paused 5 s earlier.

**Cause, by reading.** `replace_departing_voters` replaces an incoming voter only once it is `Health::Lost`.

**Fix.** None was attempted: it was found shortly before the release.

**Test.** `tests/known_bugs/dead_learner_stalls_removal.py`, an expected failure.
