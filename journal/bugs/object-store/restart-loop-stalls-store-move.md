# The manual's restart loop never ended a `move-store`

**Found by** a model-written tester: `restart_loop_stalls_store_move`.

**Symptom.** `cluster status --check` failed from `move-store` until the last node had restarted. The manual's rolling restart waits for that check, so it stalled before the first node, and nothing was uploaded or evicted.

**Cause.** Every obstacle of the store makes the status `degraded`.

**Fix.** Each node reports whether it has the move's source URL, or finds a current copy at its destination. While some have the former and all others the latter, and the cluster has
no problem outside the store, the status has `awaits_restarts`, and `--check` passes. A node that refuses its copy stops the loop.

**Rejected,** by reasoning: reporting the cluster as `healthy`. A monitor would miss a move that nobody finishes, while the disks fill.

**Test.** `a_move_allows_each_restart_unless_a_node_is_down_or_has_an_outdated_copy`.

**Cost.** A tagged field at protocol version 7. A monitor that uses `--check` instead of `health` does not see an unfinished move.
