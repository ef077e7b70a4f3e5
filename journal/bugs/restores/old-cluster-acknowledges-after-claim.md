# Old nodes acknowledged records after a restored cluster had claimed their store

**Found by** the audit of 0.4.0 (L7), and shown by a model-written tester: `old_cluster_acknowledges_after_claim`.

**Symptom.** 60 s after `claim-objects`, the old nodes acknowledged offset 1, which the restored cluster had given to another record.

**Cause.** A lost claim only suspended uploads. A node stopped only if it reached the restored nodes.

**Fix.** A node that finds a later restored cluster in `owner` marks its directory as superseded, and exits. A restored cluster must not take
the claim of an earlier restore for that of a successor, so the catalog records which UID has committed the last claim. One that has never
claimed, such as a drill, never stops.

The first version also trusted the `owner` of an unfinished copy. After `move-store` to a prefix that a drill had once claimed, a healthy node marked itself as superseded
(`drill_on_bucket_copy_stops_original_node`, by a model-written tester; `test_move_to_the_prefix_of_a_drill_stops_no_node`). No successor counts now until the move has finished.
Comparing the claims' generations was tried first, and failed: the drill's can be as high as the move's. A node whose
`object_store_url` names such a prefix by mistake, without a move, cannot tell it from its own, and stops. Its mark now has that URL, so it starts again with another.

That exemption also covered a cancelled move, so old nodes ignored a real claim after one (`cancelled_move_hides_successor`, by a model-written tester;
`a_cancelled_move_does_not_hide_a_successor`). It no longer covers a node with the move's source URL.

**Second fix.** Old nodes still acknowledged for up to 15 s after the command, and for longer while a pass waited for the controller. A separate loop now reads `owner` every 5 s,
and the command returns 10 s after its claim. Refusing appends while the last read is older was rejected, by reasoning: production would depend on the store.

**Third fix.** A node that was paused or stopped during the claim acknowledged until its first read. An append now needs a read of `owner` that began in the last 9 s on the boot clock, and that has ended or taken 2 s.
Reads start every 5 s and overlap, so a running node never waits, whatever the store does. A timeout that fires late no longer counts as an outage of the store, since the read would then fail at once.
The tests are `old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing` and `paused_node_acknowledges_appends_although_its_store_hangs`.
While the store hangs, appends on a node wait 2 s after its start or after a pause of over 4 s. After a suspend they can wait 5 s more, since timers do not see it.

**What remains.** An old node whose read takes over 5 s, or over 2 s after a pause, acknowledges until that read ends. Any finite wait has such a remainder, and an infinite one makes production depend on the store
(`old_node_that_cannot_read_the_store_acknowledges_nothing`, an expected failure). Old nodes do so for ever if they reach neither the store nor a
restored node. They then receive the same messages as a cluster that nobody has restored and whose store is down. That one must go on,
since production does not depend on the store.

**Test.** `each_restore_of_one_backup_needs_its_own_claim_which_excludes_the_previous_owner`, which expected the old owner to serve before,
and `old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix`.
On real processes, `test_node_that_was_paused_during_a_claim_acknowledges_no_append` fails with release 0.4, whose resumed node answers 200.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix`, `old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing` with the fix disabled.

**Cost.** A tagged field at protocol version 7. `claim-objects` in a drill now stops the original; the manual says how to undo that. The command takes 10 s, and
an idle node sends three times as many requests to the store.

**Check.** A model-written tester confirmed the argument for nodes that reach neither, by reasoning. A second one checked it after the third fix, and it holds, so the case is in the
[limits](../../../docs/reference/limits.md#an-isolated-old-cluster-outlives-a-restore). That tester found [paths without the check](old-node-acknowledges-forwarded-append.md).
