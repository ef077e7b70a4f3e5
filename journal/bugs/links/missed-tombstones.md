# A link missed purged tombstones after a delayed report or a changed config

**Found by** a model-written tester: `delayed_report_hides_missed_tombstone` and `link_misses_tombstone_after_config_change`.

**Symptom.** The partition did not stop, the cut-over succeeded, and the copy kept a deleted key.

**Cause.** The check compares the copy's age with `delete.retention.ms`, and both were wrong. A report was dated by its arrival, so one that had waited
in a paused node's socket made the copy look current. The config was the one that the target had stored before the link process stopped.

**Fix.** A report has a lower bound of the target's time before its fetch. After a fetch with holes, the copier reads the source's configs. The log keeps
the lowest value since it last reached the source's end, so raising the config afterwards hides nothing either.

**Rejected.** Checking holes in topics that are not known as compacted. A forklog source serves aborted batches as gaps, so a link that was down for a day would stop needlessly.

**Second fix.** A config that was changed and changed back left no trace. A forklog source now reports the offset below which it has purged tombstones, and the copier reads its
compaction horizon before the first record. A tombstone below that horizon had already replaced its key, and one below the copy's end was copied. The partition stops if the purged
offset exceeds both. That needs neither a clock nor a config.

**Third fix.** Kafka and release 0.4 report no such offset. But a hole of Kafka proves a pass. If the link has seen no policy that allows one,
the partition stops. The holes of the first copy are exempt, since their pass can precede the link. No real Kafka broker was run. The same rule failed for release 0.4,
which serves aborts as holes and reports no horizon.

**What those missed.** A `delete.retention.ms` that is lowered and raised again, and a policy that changes twice in release 0.4 or during the first copy. The source's fetch has the same hole for a purged tombstone and for an overwritten value, and its configs are as before.
Stopping at each hole after any unobserved time was rejected by reasoning: it would stop nearly every first copy, and a change can fit between two reads.

**Prototype.** A prototype with librdkafka read the copy, and then the source up to its current end. It reported each key that has a value in the
copy and no record in the source. The source was one node of release 0.4, and the link kept following in every case.

| History | Reported keys |
| --- | --- |
| A tombstone is purged under a temporary `delete.retention.ms`, or a temporary policy; 3 runs each | The deleted key |
| The same config changes, but the hole is of an overwritten value; 3 runs each | None |
| 200,000 keys of 250 bytes, with about 1,300 updates per second during the comparison; 5 runs | None |
| 100 of those keys are deleted and purged | Exactly those |

One comparison of those 200,000 keys read about 50 MB from each cluster in 2.8 to 3.5 s, with debug builds on a loaded host, and held all keys in memory. A link that lags behind each pass would repeat it for each.
The prototype did not cover Kafka, a source that also deletes by retention, a copy that has compacted by another policy, or a comparison that is interrupted.

**Fourth fix.** The link process compares the keys. The append of a hole from Kafka or release 0.4 stores a range in the log, which only a finished comparison removes. So a killed process loses nothing,
a start without holes reads nothing, and a cut-over waits for it. The comparison merges both partitions by offset, and holds only the keys whose value the source has removed, at most 8 million in a pass.
The aborts of release 0.4 are no holes under `read_uncommitted`, so they cause no comparison. Comparing before each append was rejected by reasoning: a first copy could then advance by one fetch for each comparison.

One run had a source of release 0.4 with 200,000 keys of 250 bytes, a pass every few seconds, and transactions of updates and tombstones, a fifth of them aborted. The link was killed four times for 6 s, and kept following.
Then one key was purged. The cut-over copied the rest, compared the keys and failed for that key, all in 1.2 s, with debug builds on a loaded host. No real Kafka broker was run.

**Correction.** A model-written tester's `cutover_waits_for_key_comparisons` took 24 s for 100 partitions that ended with a transaction marker, against 2 s without the fourth fix. Each comparison waited in its last fetch from each cluster.
That fetch no longer waits. No test covers that.

**What remains.**

- The partition has copied later records when it stops, so readers, forks and a failover can have the deleted key. Refusing forks while a comparison is pending would refuse them after each first copy, for as long as a full read takes.
- After `--accept-data-loss`, the values below that end are not compared, since the accepted keys would stop the partition again.
- A value below the source's start is not compared. The copy keeps it until its own retention deletes it.
- While a process of release 0.4 has the first share, nobody compares the keys, so a cut-over does not end (2 of 2 runs of that tester). It passed once that process was stopped. No fix was built.

**Tests.** `link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention`, `test_partition_stops_if_the_source_has_purged_a_key_with_new_configs`,
`link_stops_only_at_a_purge_beyond_its_end_and_the_horizon_of_its_first_read`, `link_stops_at_a_hole_of_kafka_without_a_known_policy_unless_it_is_in_the_first_copy`.
`test_partition_stops_if_a_source_that_reports_no_purge_has_restored_its_policy` and its counterpart for `delete.retention.ms`, `test_link_continues_after_a_source_that_reports_no_purge_has_replaced_values`,
`only_a_value_whose_key_the_source_has_purged_is_stale`, `link_needs_a_key_comparison_after_holes_until_one_passes_or_the_loss_is_accepted`. `test_fork_has_no_key_whose_tombstone_a_stopped_copy_has_missed` is an expected failure.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention`, `link_stops_only_at_a_purge_beyond_its_end_and_the_horizon_of_its_first_read`, `link_stops_at_a_hole_of_kafka_without_a_known_policy_unless_it_is_in_the_first_copy` with the fix disabled;
`test_partition_stops_if_the_source_has_purged_a_key_with_new_configs` with release 0.4.

**Cost.** Tagged fields at protocol version 7, one read of the target every 2 s for each copier, and one DescribeConfigs for each topic of a fetch with holes. A forklog source
also describes the topic then, and before a first copy. Not measured.
The fourth fix adds tagged fields to the log's state, and a step at protocol version 7. A process reads all copies' states every 2 s. The first copy of a compacted topic is followed by one more read of both clusters.
A source of release 0.4 that is a copy has a hole for each transaction, so it is compared again and again, for a quarter of the time.
