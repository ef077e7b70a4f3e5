# A link missed purged tombstones after a delayed report or a changed config

**Found by** a model-written tester: `delayed_report_hides_missed_tombstone` and `link_misses_tombstone_after_config_change`.

**Symptom.** The partition did not stop, the cut-over succeeded, and the copy kept a deleted key.

**Cause.** The check compares the copy's age with `delete.retention.ms`, and both were wrong. A report was dated by its arrival, so one that had waited
in a paused node's socket made the copy look current. The config was the one that the target had stored before the link process stopped.

**Fix.** A report has a lower bound of the target's time before its fetch. After a fetch with holes, the copier reads the source's configs. The log keeps
the lowest value since it last reached the source's end, so raising the config afterwards hides nothing either.

**Rejected.** Checking holes in topics that are not known as compacted. A forklog source serves aborted batches as gaps, so a link that was down for a day would stop needlessly.

**What remains.** A config that is changed and changed back while no process runs leaves no trace in Kafka's protocol.

**Tests.** `link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention`, `test_partition_stops_if_the_source_has_purged_a_key_with_new_configs`.

**Cost.** Tagged fields at protocol version 7, one read of the target every 2 s for each copier, and one DescribeConfigs for each topic of a fetch with holes. Not measured.

**Check.** A model-written tester found that this holds only for a Kafka source, and only unless the link stops at any hole after an unobserved time. A forklog source could report its highest purged tombstone. So that case is open.
