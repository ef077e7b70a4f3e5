# A cut-over succeeded without records that the copy had deleted under an earlier retention

**Found by** a model-written tester, also in release 0.4.0: `cutover_hides_records_of_old_retention`.

**Symptom.** The source's `retention.ms` was raised to -1 while no link ran. The copy deleted all 100 records under the old value, and the cut-over succeeded.

**Cause.** The cut-over compared only end offsets.

**Fix.** If the copy has its source's retention configs, the cut-over asks the source for its first record that `retention.ms` keeps. It fails if the copy starts above that, unless
`--accept-deleted-records` is given. Comparing start offsets was rejected: Kafka deletes whole segments, so it often starts earlier under equal configs.

**Second fix.** The check omitted each topic with a `retention.bytes`. That config never leaves a partition with fewer bytes, so the check now omits only a partition that has at least that many, by DescribeLogDirs.

**What remains.** The copy still deletes those records. The check finds nothing if a finite `retention.ms` keeps records with older timestamps by their append time, which no Kafka request shows.
Only the rejected comparison of start offsets would refuse that, and with it most cut-overs of a Kafka topic that is older than its retention.
Holding back the copy's retention to the link's last read of the configs would prevent the loss, and was not built.

**Tests.** `test_cutover_refuses_a_copy_that_has_deleted_records_under_an_earlier_retention`. Its case with a finite `retention.ms` is an expected failure. `test_cutover_accepts_a_later_start_of_a_copy_that_is_at_its_size_limit`.

**Cost.** A cut-over after DeleteRecords on the copy alone can need the option. So can one after compaction has shrunk a partition that was at its `retention.bytes`.
