# With two live nodes, a drifting clock shifted relative times

**Found by** the audit of 0.4.0, by reading.

**Symptom.** A time such as `-20m`, or a default timestamp, was off by one clock's drift.

**Cause.** Two nodes cannot tell which clock has drifted, but they see that one has. A node refused such times only before its first agreement.

**Fix.** A node divides the gap between the two medians into steps and drift. A change is a step if it exceeds 200 ms and a tenth of the time since the last sample, and then shows which clock
is wrong, as before. Once the drift exceeds 2 s, relative times and default timestamps get the retriable error that a restart would have caused.

**Test.** `two_clocks_that_drift_apart_give_no_time_until_they_agree`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `two_clocks_that_drift_apart_give_no_time_until_they_agree` with the fix disabled.

**Cost.** With one of three nodes down and a clock that has drifted over 2 s since then, HTTP appends without timestamps fail until the clock is corrected or the node returns. Not measured.
