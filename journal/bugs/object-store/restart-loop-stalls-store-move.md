# The manual's restart loop never ended a `move-store`

**Found by** a model-written tester: `restart_loop_stalls_store_move`.

**Symptom.** `cluster status --check` failed from `move-store` until the last node had restarted. The manual's rolling restart waits for that check, so it stalled before the first node, and nothing was uploaded or evicted.

**Cause.** Every obstacle of the store makes the status `degraded`.

**Fix.** Each node reports whether it has the move's source URL, or finds a current copy at its destination. While some have the former and all others the latter, and the cluster has
no problem outside the store, the status has `awaits_restarts`, and `--check` passes. A node that refuses its copy stops the loop.

A model-written tester found by reading that this ignored every other problem of the store while any node had the source URL, however old the move was.
A lag, a failing sweep or kept objects now fail the check, unless that node has an obstacle too.

**Rejected,** by reasoning: reporting the cluster as `healthy`. A monitor would miss a move that nobody finishes, while the disks fill.

**Tests.** `a_move_allows_each_restart_unless_a_node_is_down_or_has_an_outdated_copy`, `a_node_with_the_url_of_a_finished_move_hides_no_lag_of_the_others`.

**Cost.** A tagged field at protocol version 7. A monitor that uses `--check` instead of `health` does not see an unfinished move.
