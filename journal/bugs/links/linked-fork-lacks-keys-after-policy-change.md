# A linked fork lacked keys after a change of the source's policy

**Found by** a model-written tester of the fixes: `linked_fork_lacks_keys_after_policy_change`. Release 0.4 fails there too.

**Symptom.** A link's source was compacted, and had `cleanup.policy=delete` now. A fork of the copy among the removed records lacked keys, instead of being refused.

**Cause.** A hole counted only under the present policy `compact`.

**Fix.** Kafka serves aborted batches, so each of its holes counts. A forklog source serves them as gaps, so the copier reads its `compaction_horizon` after a fetch with holes,
and counts those below it. Release 0.4 reports that too.

**What remains.** A source that is itself a copy does not report what its own source has compacted, so those holes count only under the policy `compact`.

**Tests.** `test_fork_among_records_that_the_source_has_compacted_is_refused[delete]`, and for Kafka `hole_counts_as_compacted_unless_a_forklog_source_has_not_passed_it`. No real Kafka broker was run.

**Cost.** One description of the topic for each fetch with holes from a forklog source. Not measured.
