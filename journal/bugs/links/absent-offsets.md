# A link took an absent group offset for a deleted one, or for no conflict

**Found by** a model-written tester: `revoked_group_grant_erases_copied_offsets`, `moved_group_loses_copied_offsets` and `cutover_accepts_trial_offset`.

**Symptom.** A lost grant, or the drop of a group that had moved early, erased its copied offsets, and the group skipped records. A cut-over
kept a trial's offsets if the source's group had none.

**Cause.** The link sent an empty list for each group that the source did not show. Apply deleted the copied offsets that a list lacked, and saw
a conflict only between two offsets.

**Fix.** Apply deletes a copied offset only if the list has another of its topic, which proves that no grant hides the topic. Any other offset that the list lacks is a conflict, whether a client or the link wrote it. Only the cut-over asks
for the groups that the source does not list, so it fails until the operator keeps or drops each.

**Rejected.** Keeping stale copies silently. A group that was dropped in the source in order to start again would then skip its input.

**Failed attempt.** At first apply deleted nothing. A model-written tester (`failover_uses_offset_of_dropped_group`) dropped a group in the source and let it commit in one
partition. A failover then used the other partition's old offset, and skipped 100 of 100 records.

**Second fix.** A failover cannot ask the source, so it still used the old offsets of a dropped group that had not committed in that topic since. Each round now also asks the source
for the target's groups, and apply marks the copied offsets of a topic that the list lacks. A failover refuses a group with such a mark until the operator keeps or drops it, as a cut-over does.
Moving it to the start was rejected, by reasoning: a group that has moved early would repeat its whole input. A drop that no round has seen is a part of the lost lag.

**Tests.** `test_failover_refuses_the_offsets_of_a_group_that_the_source_has_dropped`, `test_failover_uses_no_offset_from_before_a_group_restarted`, `test_offset_stays_after_the_source_has_stopped_listing_its_group`, `test_cutover_refuses_an_offset_that_only_the_target_has`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_offset_stays_after_the_source_has_stopped_listing_its_group`, `test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked`, `test_cutover_refuses_an_offset_that_only_the_target_has` with release 0.4.

**Cost.** A tagged field at protocol version 7. A dropped group stays in the copy until it expires, and a group that has only run on the copy
needs `--keep-offsets`. A failover needs it for each group that the source has dropped within the offsets' retention. Each round lists the target's groups. Not measured.

**The script** `revoked_group_grant_erases_copied_offsets` now fails in its setup, because of the second fix: its failover is refused, and names the group. With `--keep-offsets`, the group
continues at offset 4. `test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked` is that version, since the other tests drop the group and revoke no grant.
