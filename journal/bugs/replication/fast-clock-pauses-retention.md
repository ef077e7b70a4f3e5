# A clock that had been far ahead paused retention

**Found by** the test of the known bugs, with `clock_ahead_pauses_retention`. The audit of 0.4.0 lists it as H15.

**Symptom.** With one node down, another's clock was a day ahead for one append. With all clocks right again, retention deleted neither that record nor a later one.

**Cause.** Of two clocks, the faster dates an append, so that nothing expires early. Retention stops at the first batch that has not expired.

**Fix.** When that batch is dated over a minute after the cluster's time, the leader notes the log's end and its own time since boot. All records below that end
expire once `retention.ms` has passed on that clock, with the 10% margin of leases. No wall clock takes part, so no wrong one can make this early.

| Other option, not built | Assessment |
| --- | --- |
| Date appends by the clock that agrees with the node's monotonic time | A resumed virtual machine's clocks are behind together, so retention would delete early. |
| Once three clocks agree, commit an entry that lowers future append times | It would survive a change of leader. But those times are also in segment indexes, manifests and a segment's identity, and two slow clocks would lower right ones. |

**What remains.** The note is in the leader's memory, so each change of leader restarts that wait. It begins only when the batch is the log's first, so records can stay for about twice `retention.ms`.
`record_that_a_fast_clock_has_dated_expires_while_leaders_change` is an expected failure.

**Test.** `records_that_a_fast_clock_has_dated_expire_and_never_early`.

**Cost.** One lookup for each log in each pass. Not measured.
