# A link's status hid records behind an open transaction, and a link that had never run

**Found by** a model-written tester: `open_transaction_hides_link_lag` and `unread_link_is_not_a_problem`.

**Symptom.** A failover reported a lag of 0, and lost 2,000 committed records. `cluster status` was healthy although no process had ever read the source.

**Cause.** A report had the last stable offset as the source's end. The status skipped partitions without a report.

**Fix.** A report has the high watermark. An unread partition counts from its creation. By the same reasoning, a fetch that a Kafka quota has
emptied no longer counts as a heartbeat; that was only read in the code, and has no test.

**Tests.** `test_lag_counts_the_records_behind_an_open_transaction`, `unread_partition_counts_from_its_creation`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_lag_counts_the_records_behind_an_open_transaction` with release 0.4;
`unread_partition_counts_from_its_creation` with the fix disabled.

**Cost.** The check for missed tombstones uses the same time. So a transaction that stays open for longer than `delete.retention.ms` can stop a partition needlessly.
