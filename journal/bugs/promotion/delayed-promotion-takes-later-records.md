# A delayed promotion took records that nobody had reviewed

**Found by** the audit of 0.4.0, as a flawed proof in the manual's limits.

**Symptom.** A promotion over HTTP without `record_limits` or a count waited in the network or in a paused node. It then took records from after its sender's timeout.

**Cause.** The manual argued that a refusal would fail every promotion of a fork that is being written. But the refusal can carry the limits.

**Fix.** Each replica keeps, by its monotonic clock, when it last applied a record of each topic or fork. The coordinator sends the request's highest possible
age, which is that of the last response on its connection, or of the connection and its stay in a stalled listener's backlog. If a record is younger, the report is
`incomplete` and has `record_limits`. A long check's report has them too. This needs protocol version 7. `forklog mcp` sends limits, as the command does.

The leader compares the age at the query's arrival, so a record passes if it followed the request by less than that query's transit time.
Counting the transit against the request would refuse a client that appends and promotes at once.

**Test.** `test_delayed_promotion_takes_no_later_record`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_delayed_promotion_takes_no_later_record` with release 0.4.

**Cost.** A connection that was idle while others wrote the fork needs a second request. Apply reads the clock and updates a small map for each entry. Not measured.
