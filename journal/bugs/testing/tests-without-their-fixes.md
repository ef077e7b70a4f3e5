# Most entries did not record that their tests fail without the fix

**Found by** a model-written audit, whose author wrote none of the fixes. It covers the sets `worst` and `wrong_answers`, the console's faults, and the rows L, W and S of the audit of 0.4.0.

**Check.** Each test ran once without its fix, unless its row says otherwise, and its failure was read. The tests are those of `8b4b7670`.

- **Release 0.4** is that release's binary.
- **All assertions** means that a copy of the test continued after each failed assertion, since it covers several fixes, or first asserts a new field.
- **Disabled** means a build of `8b4b7670` in which an environment variable turned off only the named code. Each such test passed in that build without the variable.

**Two fixes had no failing test.**

- `test_requests_follow_the_new_configs` passed its assertions on keyed appends with release 0.4, in one run. `test_keyed_append_follows_the_new_partitioner` is new, and sends only that request.
  With the fix it passed 7 of 7 runs of each case. Without the fix its failure depends on a race, as do those of the first test, the two in `test_fork_races.py` and the continuous fork's diff.
- No default seed of `generated_queries_equal_sqlite` notices that `x NOTNULL * 10` is regrouped. `rare_forms_equal_sqlite` now has the forms of `query_regroups_operators`.

**What remains.**

- `kafkajs_unkeyed_retry_stored_twice` and the rows L1, L4 to L6, L9, L11, W6 to W8, W10, W11 and W15 have no fix.
- The index of aborts, the other half of the fix of `agent_aborts_stall_production`, changes only a speed. It now has [two unit tests](../transactions/agent-transactions-bypass-admission.md), which measure no time.
- The table has a test for each script. An entry's further tests, such as those of regressions, were not all run without their fixes.

| Entry | Scripts and rows | Tests | Without the fix | Failure |
| --- | --- | --- | --- | --- |
| [branch-cuts-output-below-copied-offset](../branches/branch-cuts-output-below-copied-offset.md) | `branch_cuts_output_below_copied_offset` | `test_branch_has_the_output_of_each_input_below_a_plain_commit` | Release 0.4 | 30 outputs below the copied offset 31 |
| [branch-skips-input](../branches/branch-skips-input.md) | `branch_skips_compacted_input` | `test_branch_point_is_refused_once_its_input_is_compacted` | Release 0.4 | The branch is created |
| [branch-skips-input](../branches/branch-skips-input.md) | `rerun_skips_topic_without_offsets`, `rerun_skips_intermediate_partition`, `rerun_skips_input_of_uncommitted_partition` | `test_rerun_reads_each_partition_without_an_offset_from_its_start` | Release 0.4, all assertions | No offset in both topics, and a rerun after the deletion of its input |
| [copied-offsets-lose-metadata](../branches/copied-offsets-lose-metadata.md) | `branch_drops_offset_metadata` | `test_copied_offset_keeps_its_metadata` | Release 0.4 | No metadata |
| [bases-taken-for-tails](../compaction/bases-taken-for-tails.md) | `dropped_topic_stays_in_store` | `the_base_of_a_dropped_topic_leaves_the_store` | Disabled: the bases' topics in uploads, and repacking | The record stays in the store. Repacking alone passes the test |
| [bases-taken-for-tails](../compaction/bases-taken-for-tails.md) | `usage_omits_current_base` | `a_fork_that_alone_holds_the_current_base_is_charged_for_it` | Disabled: the current base in the holdings | 0 bytes |
| [bases-taken-for-tails](../compaction/bases-taken-for-tails.md) | `base_outlives_retention` | `retention_passes_the_expired_records_of_an_evicted_base` | Disabled: the read of a base's marks | Five expired records |
| [rewritten-batches](../compaction/rewritten-batches.md) | `pass_changes_timestamps_for_sarama` | `a_base_has_no_batch_that_adds_a_delta_to_a_missing_timestamp` | Disabled: `accepts_timestamp` | One batch has all records |
| [fast-clock-sets-append-time](../forks/fast-clock-sets-append-time.md) | `fast_clock_cuts_fork_by_time` | `test_one_fast_clock_does_not_set_the_log_append_time` | Release 0.4 | Timestamps 300 s ahead |
| [fork-by-time-among-removed-records](../forks/fork-by-time-among-removed-records.md) | `fork_before_retention_is_empty` | `test_fork_at_a_time_among_deleted_records_is_refused` | Release 0.4 | The fork is created |
| [fork-by-time-among-removed-records](../forks/fork-by-time-among-removed-records.md) | `fork_by_time_lacks_deleted_key` | `test_fork_at_a_time_before_a_transactional_tombstone_is_refused`, `test_fork_at_the_time_of_a_compacted_record_that_is_out_of_order_is_refused` | Release 0.4 | The fork is created |
| [fork-by-time-among-removed-records](../forks/fork-by-time-among-removed-records.md) | `fork_by_time_lacks_deleted_key` | `test_fork_at_a_time_before_a_tombstone_that_release_0_4_has_purged_is_refused` | Disabled: the rule for a base of release 0.4 | The fork is created |
| [fork-tears-transaction-in-split](../forks/fork-tears-transaction-in-split.md) | `fork_tears_transaction_in_split` | `test_fork_during_a_split_has_no_record_of_an_open_transaction` | Release 0.4 | A fork has the open record |
| [evicted-member-commits-transaction](../groups/evicted-member-commits-transaction.md) | `rejoined_member_commits_old_epoch` | `member_that_rejoins_an_empty_group_gets_a_new_epoch`, `checkpoint_keeps_the_epoch_of_a_group_that_is_gone` | Disabled: `EpochFloor` | The old epoch commits, and the checkpoint has no floor |
| [evicted-member-commits-transaction](../groups/evicted-member-commits-transaction.md) | `evicted_static_member_commits_transaction` | `transaction_with_only_an_instance_id_cannot_commit_beside_members` | Disabled: the check of a transaction's member | The request passes the membership check |
| [recreated-topic-has-two-owners](../groups/recreated-topic-has-two-owners.md) | `recreated_topic_has_two_owners` | `partition_of_a_recreated_log_waits_for_the_owner_of_its_name_and_index` | Disabled: `withhold_namesakes` | The partitions are assigned at once |
| [recreated-topic-skips-records](../groups/recreated-topic-skips-records.md) | `recreated_topic_skips_records`, L12 | `test_running_group_starts_at_the_first_record_of_a_recreated_topic`, `test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic` | Release 0.4 | No offset |
| [console-misreports](../interfaces/console-misreports.md) | Console | `test_older_shows_the_previous_records_of_a_compacted_topic`, `test_promotion_counts_no_aborted_record`, `test_held_by_forks_counts_unsealed_tails`, `test_records_and_forks_name_a_paused_node_and_recover`, `test_lease_follows_the_clock_of_the_node`, `test_follow_ends_with_its_fork`, `test_since_accepts_the_time_column` | Release 0.4 | Each shows its symptom |
| [console-misreports](../interfaces/console-misreports.md) | Console | `test_pages_count_records_and_note_an_open_transaction`, `test_fork_details_name_edits_the_branch_and_a_missing_config` | Release 0.4, all assertions | The other five symptoms |
| [consume-succeeds-without-records](../interfaces/consume-succeeds-without-records.md) | `consume_succeeds_without_records` | `test_until_end_continues_after_deleted_records_and_fails` | Release 0.4 | Exit status 0 |
| [delete-records-trims-compacted-topic](../interfaces/delete-records-trims-compacted-topic.md) | `delete_records_trims_compacted_topic` | `test_delete_records_needs_the_policy_delete` | Release 0.4 | The deletion succeeds |
| [keyed-append-lost-in-split](../interfaces/keyed-append-lost-in-split.md) | `keyed_append_lost_in_split` | `split_during_the_grouping_divides_no_shard` | Disabled: the single load of the map | The shard's partitions are in two groups |
| [retry-refused-before-lookup](../interfaces/retry-refused-before-lookup.md) | `keyed_retry_misses_first_attempt`, `http_retry_refused_by_record_rules` | `test_keyed_retry_passes_a_new_mapping`, `test_retry_passes_a_new_record_rule` | Release 0.4 | 400 or 413, in 7 of 9 cases |
| [stalled-body-gets-final-error](../interfaces/stalled-body-gets-final-error.md) | `stalled_body_gets_final_error` | `body_times_out_only_without_progress_and_retriably` | Disabled: the retriable error kind | A final error |
| [pipelined-append-reaches-newer-log](../late-requests/pipelined-append-reaches-newer-log.md) | L3 | `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log`, `test_batch_of_aiokafka_without_a_producer_id_needs_a_connection_newer_than_the_log` | Release 0.4 | The late batch is stored |
| [strict-rules-refuse-admin-clients](../late-requests/strict-rules-refuse-admin-clients.md) | L2 | `test_deletion_by_java_is_refused_once_after_a_later_commit`, `test_deletion_by_franz_go_is_refused_once_after_a_later_commit` | Release 0.4 | The deletion runs |
| [absent-offsets](../links/absent-offsets.md) | `revoked_group_grant_erases_copied_offsets`, `moved_group_loses_copied_offsets` | `test_offset_stays_after_the_source_has_stopped_listing_its_group`, `test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked` | Release 0.4 | The offset is erased, and the failover succeeds |
| [absent-offsets](../links/absent-offsets.md) | `cutover_accepts_trial_offset` | `test_cutover_refuses_an_offset_that_only_the_target_has` | Release 0.4 | The cut-over succeeds |
| [hidden-lag](../links/hidden-lag.md) | `open_transaction_hides_link_lag` | `test_lag_counts_the_records_behind_an_open_transaction` | Release 0.4 | The lag never shows the record |
| [hidden-lag](../links/hidden-lag.md) | `unread_link_is_not_a_problem` | `unread_partition_counts_from_its_creation` | Disabled: the age of an unread partition | No age |
| [linked-fork-lacks-keys](../links/linked-fork-lacks-keys.md) | `linked_fork_lacks_keys`, W2 | `test_fork_among_records_that_the_source_has_compacted_is_refused`, `test_fork_of_a_copy_of_a_copy_among_compacted_records_is_refused` | Release 0.4 | The fork is created |
| [linked-fork-splits-transaction](../links/linked-fork-splits-transaction.md) | `linked_fork_splits_transaction`, W12 | `test_end_of_a_copy_is_forked_only_with_whole_transactions` | Release 0.4 | No refusal |
| [missed-tombstones](../links/missed-tombstones.md) | `delayed_report_hides_missed_tombstone` | `link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention` | Disabled: the report's start time, and in another run the lowest retention | The copy continues |
| [missed-tombstones](../links/missed-tombstones.md) | `link_misses_tombstone_after_config_change` | `test_partition_stops_if_the_source_has_purged_a_key_with_new_configs` | Release 0.4 | The link keeps following |
| [missed-tombstones](../links/missed-tombstones.md) | `link_misses_tombstone_after_config_change` | `link_stops_only_at_a_purge_beyond_its_end_and_the_horizon_of_its_first_read`, `link_stops_at_a_hole_of_kafka_without_a_known_policy_unless_it_is_in_the_first_copy` | Disabled: each one's check | The copy continues |
| [offsets-below-a-recreated-topic](../links/offsets-below-a-recreated-topic.md) | `cutover_skips_records_of_recreated_topic` | `test_offset_of_an_earlier_source_topic_becomes_the_first_offset` | Release 0.4 | Offset 5 instead of 50 |
| [replaced-local-retention](../links/replaced-local-retention.md) | `link_replaces_local_retention` | `test_local_retention_outlasts_a_change_of_the_source_policy` | Release 0.4 | `retention.ms` is replaced |
| [source-without-topic-ids](../links/source-without-topic-ids.md) | W13 | `test_source_that_cannot_fetch_by_topic_id_is_refused` | Release 0.4 | The link is created |
| [reused-kafka-address](../membership/reused-kafka-address.md) | L10 | `test_node_refuses_a_client_of_another_default_cluster` | Release 0.4 | No refusal |
| [delayed-batch-follows-successor](../producers/delayed-batch-follows-successor.md) | W4 | `skipped_sequence_is_accepted_only_in_the_session_that_skipped_it` | Disabled: `has_overtaken` | The late batch is stored |
| [resumed-node-uses-old-configs](../producers/resumed-node-uses-old-configs.md) | `resumed_node_ignores_record_rules`, `resumed_node_forks_with_old_configs` | `test_requests_follow_the_new_configs` | Release 0.4, all assertions | A record without a key is stored, and the topic and the fork replace timestamps |
| [resumed-node-uses-old-configs](../producers/resumed-node-uses-old-configs.md) | `resumed_node_uses_old_partitioner`, `resumed_node_refuses_keyed_retry` | `test_keyed_append_follows_the_new_partitioner` | Release 0.4 | Wrong partitions, and `idempotency_key_reused`, in 4 of 4 runs each |
| [timestamp-bounds-refuse-new-epoch](../producers/timestamp-bounds-refuse-new-epoch.md) | `archived_retry_has_wrong_append_time` | `new_epoch_follows_a_deleted_batch_of_an_archived_producer` | Disabled: the append time -1 of an archived batch | The page's timestamp bound |
| [check-misses-hidden-records](../promotion/check-misses-hidden-records.md) | `continuous_promotion_ignores_open_transaction`, `narrow_fork_promotes_over_open_transaction`, `promotion_misses_purged_tombstone` | `test_continuous_fork_has_not_seen_records_behind_an_open_transaction`, `test_fork_without_the_records_of_an_open_transaction_conflicts_with_it`, `test_purged_tombstone_below_the_fork_point_refuses_the_promotion` | Release 0.4 | No conflict |
| [check-skips-compacted-batch](../promotion/check-skips-compacted-batch.md) | `second_promotion_overwrites_conflict`, `own_promotion_counts_as_conflict` | `test_check_compares_each_record_of_a_compacted_batch` | Release 0.4 | The opposite status in both cases |
| [delayed-promotion-takes-later-records](../promotion/delayed-promotion-takes-later-records.md) | W5 | `test_delayed_promotion_takes_no_later_record` | Release 0.4 | 200 without limits |
| [offsets-counted-as-records](../promotion/offsets-counted-as-records.md) | `unchanged_check_counts_aborted_records`, `insertion_gets_present_timestamp` | `test_check_unchanged_ignores_an_aborted_transaction`, `test_insertion_after_offsets_without_records_gets_the_previous_timestamp` | Release 0.4 | A refusal, and the present time |
| [offsets-counted-as-records](../promotion/offsets-counted-as-records.md) | `promotion_counts_skipped_offsets` | `test_report_counts_only_offsets_with_records` | Release 0.4, all assertions | 4 promoted records instead of 1 |
| [promotion-splits-transaction](../promotion/promotion-splits-transaction.md) | `partial_promotion_splits_transaction`, `skipped_conflict_splits_transaction` | `test_late_conflict_splits_no_transaction`, `test_skip_conflicts_takes_no_part_of_a_transaction` | Release 0.4 | A part is promoted |
| [python-exit-hides-failure](../python/python-exit-hides-failure.md) | `python_exit_hides_failed_records` | `test_unseen_failure_sets_the_exit_status` | The Python package of release 0.4 | No exit status 120, in the two cases that ran |
| [python-fork-keeps-partitioner](../python/python-fork-keeps-partitioner.md) | `python_fork_keeps_old_partitioner` | `test_fork_handle_follows_the_partitioner_of_its_topic` | The Python package of release 0.4 | The old partition |
| [python-query-hides-failure](../python/python-query-hides-failure.md) | `python_query_hides_failed_record` | `test_query_leaves_a_failure_to_flush_and_close` | The Python package of release 0.4 | The query raises the failure |
| [bounded-reads-look-complete](../reads/bounded-reads-look-complete.md) | `query_omits_acknowledged_records`, `page_reports_false_end_offset` | `test_records_behind_an_open_transaction_are_found` | Release 0.4, all assertions | A false end, and a query, a search and a stream without the record |
| [bounded-reads-look-complete](../reads/bounded-reads-look-complete.md) | `reader_misses_compacted_key`, W3 | `test_readers_fail_after_compaction_has_passed_their_end` | Release 0.4, all assertions | All three readers end without an error |
| [bounded-reads-look-complete](../reads/bounded-reads-look-complete.md) | `continuous_diff_invents_differences`, `mcp_omits_last_records` | `test_untouched_continuous_fork_equals_its_growing_parent`, `test_negative_offset_counts_records` | Release 0.4 | A difference, and no record |
| [query-aborts-nodes](../reads/query-aborts-nodes.md) | `query_aborts_nodes` | `test_queries_that_ended_nodes_get_a_result_or_an_error` | Release 0.4 | A node exits |
| [query-aborts-nodes](../reads/query-aborts-nodes.md) | `query_aborts_nodes` | `each_failed_allocation_gives_the_result_or_a_refusal` | Disabled: the deferred budget | `rusqlite` panics |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_fails_on_invalid_json` | `generated_queries_equal_sqlite` | Disabled: the precedence of `->>`, and in another run the nested guards | 16 and 546 of 1,988 queries differ |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_join_misses_numeric_keys`, `query_decimal_cast_becomes_integer`, `query_orders_by_shadowed_column` | `generated_queries_equal_sqlite` | Disabled: each script's fix in turn | 13, 7 and 57 queries differ |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_groups_before_filter` | `generated_queries_equal_sqlite` | Disabled: the grouping by type, and in another run the order of `FILTER` | 5 and 57 queries differ |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_regroups_operators`, `query_jsonb_extraction_is_null`, `query_key_bound_ignores_collation` | `rare_forms_equal_sqlite` | Disabled: each script's fix in turn | One query differs for each |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_now_differs_between_pages`, `query_merges_binary_headers` | `all_pages_and_the_result_have_one_current_time`, `binary_headers_are_base64` | Disabled: the query's time, and Base64 | Two times, and equal headers |
| [query-differs-from-sqlite](../reads/query-differs-from-sqlite.md) | `query_returns_null_for_infinity`, `query_changes_floats` | `test_floats_are_exact` | Release 0.4, all assertions | Null, and changed digits |
| [restarted-empty-node-confirms-old-map](../reads/restarted-empty-node-confirms-old-map.md) | `restarted_empty_node_confirms_old_map`, W16 | `test_restart_does_not_confirm_an_old_map` | Release 0.4 | The old partition count |
| [two-clocks-shift-relative-times](../reads/two-clocks-shift-relative-times.md) | W9 | `two_clocks_that_drift_apart_give_no_time_until_they_agree` | Disabled: `is_ambiguous` | Times that are over 2 s off |
| [aiokafka-commits-old-position](../restores/aiokafka-commits-old-position.md) | `evicted_aiokafka_undoes_reset`, L8 | `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection`, `test_running_aiokafka_member_continues_from_the_restored_offset` | Release 0.4 | The old position is committed |
| [aiokafka-commits-old-position](../restores/aiokafka-commits-old-position.md) | `evicted_aiokafka_undoes_reset` | `former_member_does_not_undo_a_reset`, `former_member_on_a_new_connection_replaces_no_reset_or_restored_offset` | Disabled: the offset's mark, and for the first test also the connection's flag | Both fail. The mark alone passes the first |
| [drill-routes-agents-to-original](../restores/drill-routes-agents-to-original.md) | `drill_routes_agents_to_original` | `test_restored_cluster_names_no_replay_node_of_its_original` | Release 0.4 | The status has the original's address. The test does not read Metadata |
| [old-cluster-acknowledges-after-claim](../restores/old-cluster-acknowledges-after-claim.md) | `old_cluster_acknowledges_after_claim`, L7 | `old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix`, `old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing` | Disabled: `find_successor`, and the wait for a read of `owner` | The node keeps running, and acknowledges |
| [old-node-acknowledges-forwarded-append](../restores/old-node-acknowledges-forwarded-append.md) | L7 | `resumed_leader_acknowledges_no_write_before_it_has_tried_to_read_the_owner` | Disabled: the leader's wait after an append | An acknowledgement after 10 ms |
| [recovery-empties-split-partitions](../restores/recovery-empties-split-partitions.md) | `recovery_empties_split_partitions`, W14 | `survivor_that_lacks_the_import_of_a_finished_split_keeps_the_records_of_its_parent`, `survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both` | Disabled: `reopen_splits` | A lost fork, and an empty partition. Three more of its scenarios fail too |
| [recovery-empties-split-partitions](../restores/recovery-empties-split-partitions.md) | W14 | `transaction_that_is_open_in_a_forced_recovery_can_only_be_aborted` | Disabled: the refusal `Recovered` | The commit succeeds |
| [untagged-producer-survives-restore](../restores/untagged-producer-survives-restore.md) | `untagged_producer_survives_restore`, L13 | `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production`, `initialization_replaces_a_producer_id_without_a_tag` | Disabled: the overflow layout, and the replacement | An ID without the tag |
| [anonymous-clients-hold-connections](../security/anonymous-clients-hold-connections.md) | S3 | `test_full_listener_closes_its_oldest_anonymous_connection` | Release 0.4 | The new connection is reset |
| [connection-outlives-authority](../security/connection-outlives-authority.md) | S5 | `open_peer_connection_ends_exactly_if_its_authority_is_removed` | Disabled: `check_chain` | The connection stays |
| [cut-off-nodes-serve-dropped-user](../security/cut-off-nodes-serve-dropped-user.md) | `cut_off_nodes_serve_dropped_user`, S1 | `test_only_services_are_served_without_the_controller` | Release 0.4 | 200 |
| [dropped-tail-stays-in-shared-object](../security/dropped-tail-stays-in-shared-object.md) | S4 | `the_tail_of_a_dropped_fork_leaves_an_object_that_it_shares` | Disabled: repacking | The record stays in the store |
| [old-disk-accepts-dropped-login](../security/old-disk-accepts-dropped-login.md) | `dropped_admin_recovers_old_disk`, `one_node_copy_authorizes_dropped_user`, S2 | `test_old_disk_alone_serves_no_dropped_user` | Release 0.4, all assertions | The status, Metadata and `cluster recover` succeed |
| [orphaned-blobs-outlive-erasure](../security/orphaned-blobs-outlive-erasure.md) | S4 | `blobs_that_a_crash_or_a_repair_leaves_without_a_segment_are_erased` | Disabled: the sweep | The blob stays |
| [query-skips-acceptance](../security/query-skips-acceptance.md) | `query_skips_acceptance` | `test_administrator_queries_only_an_accepted_fork` | Release 0.4 | The query succeeds |
| [restore-revives-credentials](../security/restore-revives-credentials.md) | S5 | `test_restore_revokes_credentials_and_shares` | Release 0.4, all assertions | Both tokens and the share work |
| [agent-transactions-bypass-admission](../transactions/agent-transactions-bypass-admission.md) | `agent_aborts_stall_production` | `test_abort_is_charged_for_each_partition` | Release 0.4 | A charge of 32,768 bytes for 500 partitions |
| [agent-transactions-bypass-admission](../transactions/agent-transactions-bypass-admission.md) | `agent_transactions_fill_disk`, `agent_transactions_exceed_memory` | `agent_ends_its_transaction_but_adds_nothing_while_forks_lack_disk_space`, `long_names_count_against_the_participants_of_agents` | Disabled: the check of the disk, and the count of names | The addition succeeds |
| [commit-lacks-refused-batch](../transactions/commit-lacks-refused-batch.md) | `commit_succeeds_after_sequence_gap`, `recreated_topic_loses_committed_records` | `test_transactions_are_whole_after_an_oversized_record_and_an_abort`, `test_commit_fails_after_the_recreation_of_a_topic` | Release 0.4 | Commits without their records, with both clients |
| [delayed-requests-reach-next-transaction](../transactions/delayed-requests-reach-next-transaction.md) | `delayed_offsets_join_next_transaction` | `test_delayed_offsets_of_an_abort_do_not_join_the_next_transaction` | Release 0.4 | The aborted offset commits. In another run, a step got `GROUP_LOAD_IN_PROGRESS` first |
| [forgotten-state-counts-as-absent](../transactions/forgotten-state-counts-as-absent.md) | `forgotten_abort_commits_delayed_batch`, W1 | `delayed_batch_does_not_commit_after_the_eviction_of_its_abort` | Disabled: `follows_abort` | Ten aborted records commit |
| [forgotten-state-counts-as-absent](../transactions/forgotten-state-counts-as-absent.md) | `evicted_id_unfences_producer` | `agent_with_many_ids_evicts_only_its_own_idle_ones` | Disabled: the refusal of an unknown ID's epoch | The producer gets a new ID |
| [kafkajs-loses-records-after-abort](../transactions/kafkajs-loses-records-after-abort.md) | `kafkajs_commit_after_abort_loses_records` | `test_send_to_several_partitions_is_exact_after_an_abort`, `test_reconnection_within_a_transaction_after_an_abort_loses_no_record` | Release 0.4 | Duplicate and missing records, and no refusal |
