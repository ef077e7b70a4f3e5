# A consumer with its own assignment skips records after a restore (partly fixed)

**Found by** a model-written [review of the manual](../testing/manual-contradictions.md), which only told operators to restart such consumers.

**Symptom.** A librdkafka consumer read offset 0, which was written after the backup. The restored topic got two records, and the consumer received only the second, without an error.

**Cause.** New records reuse the offsets after the backup. A batch's leader epoch identifies its log, which a restore keeps, so `OffsetForLeaderEpoch` finds no truncation.

A forced recovery had the same effect.

**Fix.** Each topic counts its restores and forced recoveries in the cluster map, and its batches' epoch rises by that count. Each such event also skips a log ID, so later logs have higher epochs.
A shard's new leader first appends `RecordTruncations`, which stores the ends of the topics' logs once for each count. So no append precedes it, and a shard that has lost nothing stores a later end, which is harmless.
`OffsetForLeaderEpoch` returns that end for an earlier epoch. A fetch with metadata from before the event gets `FENCED_LEADER_EPOCH`.

kafka-python still skipped, since it fetched with new metadata before it had validated. The first fetch of a connection whose `last_fetched_epoch` is an earlier one now gets that error too.
The built-in consumer took any change of epoch for another log, so it now asks for the end first.

**Rejected,** by reasoning: a gap of about 2^40 offsets in each log, which would help all clients. Every group's lag and every fork's offset count would then be wrong by that much, also for operators
who restart their clients. A link's copy must keep its source's offsets, and two restores of one backup would need a clock to order their gaps.

**Limit.** A client that validates no epoch, such as aiokafka or kafkajs, sends the same fetch as one that seeks to that offset, so only a gap could help it.

**Check.** A model-written tester found that this argument holds, so the case is in the [limits](../../../docs/reference/limits.md#a-consumer-without-leader-epochs-skips-records-after-a-restore).
Repeated restores stay open. That tester also found a [commit that hid the truncation](commit-relabels-truncated-offset.md), and a [consumer without a record](consumer-without-record-skips.md).

**A topic that the backup lacks** started again at 0, under a name that the catalog took for new. Each topic now stores the last ID that a restore had skipped at its creation. An epoch below that ID ends at the topic's start.
Treating each such name as reused was rejected, since that also refuses commits and producers. A linked topic stores none, since its offsets are its source's.

**Forks** had no count. The map now counts the events of the whole cluster, and each event raises the count in the descriptor of each fork that it can truncate. `RecordTruncations` stores the ends of all of a shard's logs once
for each cluster count. A severed fork's end is its tail's. A continuous fork's end is the first offset whose record is past the recorded end of its log, by the merge lists. OffsetFetch lowers a fork's offsets too.
Ending the old epoch at the fork's start needs no ends, but was rejected, since each group would read its fork again.

**Open: a fork that the backup lacks.** The rule for topics would also take its parent's epoch for that of a lost log, so an offset that a tool copies from the parent would return to the start. Nothing was built.

**Open: equal or lower epochs.** Two restores of one backup have the same count, and so do a restore and a forced recovery that it abandons. A topic that was recreated since the backup returns with a lower epoch.
The second restore has no trace of the first, so only a clock could order their epochs. A random step gives a lower one in half of the cases.
That case was run without the step, by restoring an earlier backup after two other restores. librdkafka, Java and kafka-python all skipped. librdkafka sent `OffsetForLeaderEpoch`, so a node that recognized the other restore's epoch
could help it. kafka-python sent none, and Java's requests were not traced.

**Failed attempt: a random step.** A restore raised each topic's count by a further `cluster_uid % 2^16`, and an epoch up to 2^16 above the current one counted as from before the last truncation. Plans were generated until the second
step was higher, or lower, than the first. librdkafka, Java and kafka-python skipped nothing in either order. Without the change, librdkafka and Java skipped 2 records of each partition. It was not kept, since two cases that pass without it failed, in one run each:

- The second step is lower, and a librdkafka consumer's position is exactly the backup's end, 2. It read on to offset 7, and its group's offset stayed 2. Presumably it sees no truncation, keeps the higher epoch, and stores no position with a lower one.
- The range of a topic's epochs covers those of other logs. A commit of 5 with another topic's current epoch, as a tool that copies offsets sends it, was lowered to the restore's end, 2.

Both repeat records and skip none. A range of epochs that belongs to one log and one restore would avoid the second. The first needs epochs that rise from one restore to the next, such as from a count that the operator or the backup's directory keeps. This is no proof.

**Tests.** `test_assigned_consumer_skips_no_record_after_a_restore`, whose cases for aiokafka and a repeated restore are expected failures,
`test_assigned_consumer_skips_no_record_of_a_fork_that_the_backup_lacks`, also an expected failure, `test_group_offset_of_each_kind_of_fork_is_lowered_to_its_restored_end`, `test_fork_offset_is_lowered_only_by_the_restores_after_its_commit`,
`test_assigned_consumer_skips_no_record_of_a_topic_that_the_backup_lacks`, `test_paused_consumer_skips_no_record_of_a_partition_that_is_empty_in_the_backup`, `test_assigned_consumer_skips_no_record_after_a_forced_recovery` and `test_forklog_consume_starts_again_only_if_a_restore_has_lost_its_position`.

**Cost.** Protocol version 7. After such an event, each election appends an entry with a few bytes for each affected topic. The event rewrites each affected fork's descriptor, and each shard keeps an end for each log that it had then, until a later event finds the log deleted. The built-in consumer of release 0.4 reports a position as out of range when the epoch changes. An offset that a tool copies to a topic that is newer than the restore, with the epoch of an older topic, counts as that of a lost one, so its group starts at the first record. Not measured.
