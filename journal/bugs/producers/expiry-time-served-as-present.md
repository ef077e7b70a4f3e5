# The lower bound of the cluster's time served as the present

**Found by** the independent test of the core, in two ways.

**Symptom.** A fork by a relative time lacked records, and an HTTP record got a timestamp in the past:

- For about 5 s after a node had been paused, by up to 3.5 s, with all clocks right.
- With two live nodes of which one was an hour behind, by that hour.

**Cause.** Both used the time for expiry: the lower median, which follows a backward step at once. Reports that waited in a socket look like such a step.
Searches, `fork.history.ms`, audit events, displayed expiry times, traffic samples, upload fences and the object store's claims used it too. A stream's `since` and `until` used the node's own clock.

**Fix.** These use a third estimate, `CurrentTime`. The bounds for expiry are unchanged.

- It is the node's own clock while that is within 50 ms of the median.
- Otherwise a backward step of the median must last 5 s, during which the node runs. A delay cannot cause a forward step, so that counts at once.
- Of two clocks that disagree, it follows the one that continues the earlier estimate. Without an earlier one, either can be wrong, so the node refuses what needs the present.

The upper bound was no alternative: one fast clock would postdate records. Producer IDs, recent partition counts and the start of a promotion's search keep the lower bound, since an early time is safe there.

**Tests.** `pause_moves_no_relative_time_or_default_timestamp`, `wrong_clock_of_one_of_two_live_nodes_moves_no_relative_time_or_default_timestamp`, and the unit tests of `current_time.rs`.

**Cost.** A node that starts while its only live peer's clock is over 2 s from its own refuses relative times, `fork.history.ms` as a leader, records without `timestamp_ms` and `cluster claim-objects`, each after 2 s.

**Limit, by reasoning.** With two live nodes, a clock that drifts, or that stops together with the time since boot, never jumps. Its node cannot tell that from an error of the other clock.
