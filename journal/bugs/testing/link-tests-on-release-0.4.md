# The tests of the links' fixes had not been seen to fail

**Found by** a model-written audit of the fixes' evidence.

**Check.** Each Python test that an entry of `links/` named, and all of `test_link_transactions.py`, ran once against release 0.4, apart from those that need a Kafka broker. Of 62 cases, 43 failed, 13 passed, and 6 are expected failures.
A [later check](tests-without-their-fixes.md) ran Rust tests without their fixes.

| Result with release 0.4 | Tests |
| --- | --- |
| Fails at the bug: a missing refusal or stop, a wrong offset, lag or config, a part of a transaction, or offsets that never arrive | 38 cases |
| Fails while it waits for the fix's own mechanism, before the bug could show | Both cases of `test_only_a_failover_starts_a_topic_that_a_group_consumes_without_an_offset` wait for the placeholder. `test_command_of_release_0_4_shows_a_status_with_an_offsets_error` waits for the new field |
| Fails for another reason than its entry's | `test_link_stops_after_its_source_is_restored_or_replaced` stops rightly after a replacement, but a later `link create` is not refused. Its case with a restore passes, since that bug is in no release. `test_copy_of_a_cut_over_copy_is_forked_only_with_whole_transactions` gets 5 of 102 records, which does not tell its bug from the lack of the first fix |
| Passes, since release 0.4 lacks the bug, which a later fix caused | `test_aborted_transaction_is_copied_without_the_controller_of_the_source`, `test_copies_in_the_source_refuse_no_fork_of_its_original`, `test_holes_of_aborts_refuse_no_fork_of_a_compacted_copy`, `test_open_transaction_of_another_topic_refuses_no_fork_with_two_processes`, `test_unavailable_shard_of_the_source_stops_only_its_own_partitions` |
| Passes, since it guards against a false refusal, or tests an older feature | `test_cutover_accepts_a_later_start_of_a_copy_that_is_at_its_size_limit`, `test_copy_of_a_copy_is_forked_while_transactions_run`, `test_copy_has_only_committed_transactions`, one case of `test_branch_over_two_sources_has_no_part_of_a_transaction` |
| Passes, although release 0.4 has [the code of the bug](../links/resume-accepts-later-losses.md) | `test_resume_accepts_no_later_loss`. Its open transaction does not keep that release from catching up. The later `test_resume_accepts_no_later_loss_within_a_backlog` fails at the bug |

Two expected failures pass with release 0.4, so they are costs of the fixes: `test_end_of_a_copy_is_forked_while_transactions_overlap`, and a source of release 0.4 without its controller.

**What remains.** The tests of the later regressions need a build of the commit before each fix.
