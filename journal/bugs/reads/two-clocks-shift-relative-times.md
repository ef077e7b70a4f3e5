# With two live nodes, a drifting clock shifts relative times (open)

**Found by** the audit of 0.4.0, by reading. No test shows it.

**Symptom.** A time such as `-20m`, or a default timestamp, is off by one clock's drift.

**Cause.** Two nodes cannot tell which clock is wrong, but they see that one is. A node refuses relative times only before its first agreement (`crates/cluster/src/clock/current_time.rs`).

**Fix to try.** Refuse them whenever the two medians differ by over `MAX_CLOCK_ERROR_MS` and neither has jumped. Default timestamps would stay inexact. It was not built.
