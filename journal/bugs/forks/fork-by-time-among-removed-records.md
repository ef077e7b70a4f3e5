# A fork by time was created although its point lay among removed records

**Found by** a model-written tester, in release 0.4.0: `fork_before_retention_is_empty` and `fork_by_time_lacks_deleted_key`.

**Symptom.** A fork at a time that retention had passed was empty, with a later fork point. A fork of a compacted topic lacked a key that a later transaction had deleted.

**Cause.** The lookup returned the start, or passed the horizon. A pass kept the last offset so that a lookup would find the base, but that offset was a marker.

**Fix.** A time that resolves to a topic's start is refused, unless all deleted records were appended earlier. A pass keeps its last record, whatever follows it.

A removed record can also have a later timestamp than all that the base keeps. So from protocol version 7, a pass stores the highest timestamp of its input, and a time
up to that is refused. A base of release 0.4 has none, and can have lost its last tombstone. If its tombstones are purged up to its horizon, its last append time counts instead.

**Tests.** `test_fork_at_a_time_among_deleted_records_is_refused`, `test_fork_at_the_time_of_a_compacted_record_that_is_out_of_order_is_refused` and `test_fork_at_a_time_before_a_transactional_tombstone_is_refused`.
`test_fork_at_a_time_before_a_tombstone_that_release_0_4_has_purged_is_refused` covers a base of release 0.4.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_fork_at_a_time_among_deleted_records_is_refused`, `test_fork_at_a_time_before_a_transactional_tombstone_is_refused`, `test_fork_at_the_time_of_a_compacted_record_that_is_out_of_order_is_refused` with release 0.4;
`test_fork_at_a_time_before_a_tombstone_that_release_0_4_has_purged_is_refused` with the fix disabled.

**Cost.** A log knows the append time of its deleted records only by chunk, so a time shortly before the first retained record can be refused too.
