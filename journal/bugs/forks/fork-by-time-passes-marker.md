# A fork by time passed a marker at the topic's start

**Found by** a model-written tester: `fork_by_time_passes_marker_at_start`.

**Symptom.** A fork at a time among deleted records was created without its records, if the first retained offset was a transaction marker.

**Cause.** The [refusal](fork-by-time-among-removed-records.md) required the point to equal the start.

**Fix.** It applies whenever no record precedes the point.

In the script's mode `--nested`, a fork of a fork was empty at a time before its parent's first record. A fork does not store up to which time its topic had deleted
records, but that is at most the topic's present value, and at most the fork's creation. A time up to both is refused.

**Tests.** `test_fork_at_a_time_before_a_retained_marker_is_refused`, `test_fork_of_a_fork_at_a_time_among_deleted_records_is_refused` and `test_later_trim_refuses_no_fork_of_an_empty_fork`.

**Cost.** One more lookup, if the topic can have deleted records after that time. Later trims [refused exact times too](later-trim-refuses-nested-fork.md). Not measured.
