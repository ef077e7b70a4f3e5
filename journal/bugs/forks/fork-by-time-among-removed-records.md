# A fork by time was created although its point lay among removed records

**Found by** a model-written tester, in release 0.4.0: `fork_before_retention_is_empty` and `fork_by_time_lacks_deleted_key`.

**Symptom.** A fork at a time that retention had passed was empty, with a later fork point. A fork of a compacted topic lacked a key that a later transaction had deleted.

**Cause.** The lookup returned the start, or passed the horizon. A pass kept the last offset so that a lookup would find the base, but that offset was a marker.

**Fix.** A time that resolves to a topic's start is refused, unless all deleted records were appended earlier. A pass keeps its last record, whatever follows it.

Two cases remain: a base of release 0.4 that has already lost its last tombstone, and a removed record whose timestamp is later than all that the base keeps.
The second needs the highest timestamp in each base, which was not built.

**Test.** `test_fork_at_a_time_among_deleted_records_is_refused` and `test_fork_at_a_time_before_a_transactional_tombstone_is_refused`.

**Cost.** A log knows the append time of its deleted records only by chunk, so a time shortly before the first retained record can be refused too.
