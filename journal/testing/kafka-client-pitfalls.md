# Known faults of Kafka-compatible brokers, and their tests

Each input below broke a client of some other broker. Most had a test already. This entry maps them, so that
a gap shows. Names that start with `test_` are in `tests/`, and the others in `crates/*/tests`.

| Input | Test |
| --- | --- |
| A fetch inside a batch | `test_fetch_inside_batch_returns_whole_batch` |
| A fork point inside a batch | `test_batch_at_fork_point_is_reencoded`, `test_fork_point_inside_batch` |
| A log start inside a batch | `test_log_start_inside_batch` |
| A lookup among unordered timestamps | `test_timestamp_lookup_with_unordered_timestamps` |
| No records to return | `test_fetch_at_and_beyond_end` |
| OffsetForLeaderEpoch | `test_leader_epochs_show_no_truncation`, and `check_leader_epochs` after the failovers in `test_recovery.py` |
| A name that is created again | `test_reused_name_is_new_fork`, `recreated_name_and_other_namespace_have_no_offsets` |
| An expired producer; an epoch bump | `expired_producer_continues_with_its_sequence`, `epoch_bump_restarts_the_sequence_and_fences_the_old_epoch` |
| A sequence past 2^31-1 | `sequence_wraps_to_zero` |
| Extreme record timestamps | `extreme_record_timestamps_affect_neither_expiry_nor_retention` |
| librdkafka before 2.11.1 | `test_advertises_versions_that_old_librdkafka_needs` |
| A newer ApiVersions | `test_newer_api_versions_request_gets_v0_response` |
| `acks=0` | `test_acks_zero_has_no_response` |
| Both forms of Snappy | `test_snappy_in_both_forms` |
| An incremental fetch without partitions | `test_incremental_fetch_waits_on_session_partitions` |
| OffsetFetch without a commit | `test_offset_fetch_without_commit` |
| A follower's SyncGroup first | `test_follower_sync_waits_for_leader_sync` |
| A static member rejoins during a rebalance | `restart_during_a_rebalance_rebalances_again` |
| A very large Metadata response | `test_large_metadata_response_is_built_off_the_production_thread` (new) |
| Transactions; compaction | Both were refused then. `tests/transactions` and `tests/compaction` have replaced the tests of those refusals |

The Metadata test compares the CPU time of two thread pools. A bound on another client's latency would be a
test of speed, which fails on a busy host.

The advertised versions are Kafka 3.8's, with two exceptions: ConsumerGroupHeartbeat 1, the only version that
librdkafka sends, and its companion ConsumerGroupDescribe 1. The Java client 3.8 works with version 0.

sarama 1.22 sends OffsetCommit 1 by default, whatever the broker advertises. The codec has no such version,
and one setting selects version 2, so no decoder was written by hand.
