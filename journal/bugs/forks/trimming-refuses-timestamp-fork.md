# Trims far below the fork point refused forks by time

**Found by** the independent test of a large cluster.

**Symptom.** With 48 nodes, over half of 900 forks got a final `INVALID_CONFIG`, whose fork point was above the start that it named.

**Cause.** The catalog knows only an upper bound of an unresolved fork point, so it refused whenever any start had risen since the query. Some start nearly always had.

**Fix.** After such a refusal the node asks the leaders for lower bounds, from summaries, and sends them with the next attempt (`WithForkPointBounds`). A start up to the bound is accepted.
A race within the point's own chunk that lasts 5 s is a retriable error. Accepting every start below the upper bound was rejected: with unordered timestamps it truncates the fork.

**Test.** `fork_by_time_is_created_while_trims_far_below_its_point_never_pause`.

**Cost.** One more query, only after a refusal. Protocol 5.
