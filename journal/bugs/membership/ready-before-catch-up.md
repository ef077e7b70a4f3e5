# An empty node was ready while its voters recovered

**Found by** the independent test of the operator's tools. A node that returned with a new disk after `rebuild_timeout_ms` answered `/readyz` with 200 at once, with 3 of 3 replicas recovering.

**Cause.** Readiness skipped a voter that the target no longer named, although it keeps its vote until the move ends.

**Fix.** Every voter counts. One that is leaving need not be in sync once its leader reports three others that are, since the map can lag the group.

**Test.** `scenarios::node_that_returns_empty_during_its_rebuild_is_not_ready_while_its_voter_recovers`.

**Cost.** Such a node is ready later.
