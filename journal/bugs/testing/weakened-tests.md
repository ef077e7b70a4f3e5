# Tests that were relaxed or removed, or lack cases (partly fixed)

**Found by** the audit of 0.4.0, by reading the history. One more removal was intended: `c6610158` withdrew the promise that no append or creation runs after its retry's refusal.

## Closed

The runs were on 32 cores with a load of 80 to 170.

| Gap | Now | Runs |
| --- | --- | --- |
| No test on real processes checked the sync of a direct write, which ext4 on a loop device keeps anyway | `tests/disks/power_loss.py` cuts the power of FUSE disks under appends and transactions, on one node and on three | 5 of 5 passed, in about 45 s for both |
| Three disk scripts had become simulator scenarios (`aed4e095`) | They are ordinary tests in `tests/disks`, two of them on a tmpfs that fills. `wal_takes_freed_space` has [the corrected setup](../../decisions/disk-account.md#results) | Each passed 5 of 5 |
| CI ran no transaction workload | Its second independent run has transactions, compaction, links, TLS, replay nodes and a store [in one history](missing-combinations.md) | 12 of 12 passed |
| The overflow that `cde27f55` fixed had no directed test | It has `group_in_both_shards_of_a_split_has_only_the_offsets_of_the_child` | |
| The fault matrix always named partitions | The scenario `unkeyed` leaves them to Java and the three Python clients. kafkajs has `kafkajs_unkeyed_retry_stored_twice`, and the drivers in Go lack the case | 5 of 5 passed |
| The fault matrix silently excused the duplicates of kafkajs's concurrent sends | They make a test an expected failure. It is not strict, since they depend on timing | |

The power-loss test was also run against a build whose WAL reported each commit before its sync, with three power losses in a run instead of today's four.
It found lost records in 3 of 3 runs on three nodes, and in 2 of 3 on one. Only the last commit before each power loss is exposed, and it may hold no record.

The expected failure of `test_commit_succeeds_on_a_new_connection` also accepted a commit without its record. It now accepts only `INVALID_TXN_STATE` with no record stored.

## Open

| Gap | Fix to try |
| --- | --- |
| CI runs the default workload only [apart from the others](missing-combinations.md) | Work around librdkafka's stalls in the clients |
| The test of name reuse on new connections accepts 3 refusals after 250 ms (`cebefc80`, `adb51fef`) | Date the backlog without a timer |
| No test on real processes shows old nodes that cannot read the store and acknowledge records after a restore (`c9a8deef`). The simulator does | Add a script |
| The tests of promotion jobs and of DeleteRecords on older connections went with their mechanisms (`a78d5822`, `ee510d40`) | Restore them with the fixes |
| `fork_tails_prolong_split` is deleted. No test bounds a split's pause at `max_split_tails`, or checks its default | Add a script at the default limit |
| A `race` script passes whether or not its bug shows | Make the triggers deterministic |
| 2,214 of 5,000 seeds are recorded, without the slowest. Random seeds move no `ctime` | Run them to the end |
| One planted bug, uncorrected offsets of a branch, failed 2 of 20 seeds and no scenario | Add a scenario |
| Production first, quotas, Amazon S3 and links from Kafka were never checked independently | Check them |
