# A fork by time passed a marker at the topic's start

**Found by** a model-written tester: `fork_by_time_passes_marker_at_start`.

**Symptom.** A fork at a time among deleted records was created without its records, if the first retained offset was a transaction marker.

**Cause.** The [refusal](fork-by-time-among-removed-records.md) required the point to equal the start.

**Fix.** It applies whenever no record precedes the point.

The script's mode `--nested` is open: a fork of a fork is empty at a time before the parent's first record. A fork does not store up to which time its topic had deleted records.

**Test.** `test_fork_at_a_time_before_a_retained_marker_is_refused`.

**Cost.** One more lookup, if the topic can have deleted records after that time. Not measured.
