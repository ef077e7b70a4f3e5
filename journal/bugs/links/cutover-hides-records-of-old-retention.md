# A cut-over succeeded without records that the copy had deleted under an earlier retention

**Found by** a model-written tester, also in release 0.4.0: `cutover_hides_records_of_old_retention`.

**Symptom.** The source's `retention.ms` was raised to -1 while no link ran. The copy deleted all 100 records under the old value, and the cut-over succeeded.

**Cause.** The cut-over compared only end offsets.

**Fix.** If the copy has its source's retention configs, the cut-over asks the source for its first record that `retention.ms` keeps. It fails if the copy starts above that, unless
`--accept-deleted-records` is given. Comparing start offsets was rejected: Kafka deletes whole segments, so it often starts earlier under equal configs.

**Second fix.** The check omitted each topic with a `retention.bytes`. That config never leaves a partition with fewer bytes, so the check now omits only a partition that has at least that many, by DescribeLogDirs.

**Third fix.** The check found nothing if a finite `retention.ms` kept records with older timestamps by their append time. Only forklog does that, and it appends a record before its copy does.
So under equal configs it deletes all that the copy has deleted, and start offsets can be compared. They differ until its next pass, or until an evicted chunk expires. So the cut-over notes the copy's starts once,
and waits for the source to reach them. It omits a partition whose `max_trimmed_time_ms` shows that the copy has obeyed the present `retention.ms`. That time alone was rejected by reasoning: it is that of a whole chunk, so it would refuse healthy copies.

**Correction.** A model-written tester showed two healthy cut-overs that the third fix delayed. A source of release 0.4 kept an evicted base for two more days, and the copy's time was unknown, since a base held the records.
Another source kept an evicted chunk for the rest of its span, 30 s there. So the wait now needs a known time that is over 11 minutes, a chunk's longest span, above the present cutoff.
`test_cutover_does_not_wait_for_a_base_that_outlives_its_retention` shows the first case.

**What remains.** With old timestamps, the check misses compacted records, and those that the source deletes within 11 minutes. The copy still deletes those records, so a failover lacks them. Holding back the copy's retention to the link's last read of the configs would prevent that, and was not built.

**Tests.** `test_cutover_refuses_a_copy_that_has_deleted_records_under_an_earlier_retention`, `test_cutover_waits_until_a_forklog_source_has_deleted_what_its_copy_has`, `test_cutover_accepts_a_later_start_of_a_copy_that_is_at_its_size_limit`.

**Cost.** A cut-over after DeleteRecords on the copy alone can need the option. So can one after compaction has shrunk a partition that was at its `retention.bytes`.
With old timestamps, the command prints the reason at once, and fails only after `--max-wait`. `CopyState` has one more tagged field at protocol version 7.
