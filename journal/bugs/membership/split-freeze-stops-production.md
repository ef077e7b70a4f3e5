# A split's freeze can stop production for long (open)

**Found by** a model-written tester: `split_needs_controller` and `fork_tails_prolong_split`. Neither is fixed. The designs below were reasoned about, and not built.

## Without the controller

**Symptom.** Two controller voters failed during a split's last step. The moving partitions took no request until one returned, although all their replicas were up.

**Cause.** Only the catalog's `FinishSplit` ends a freeze, since every node routes by the map's shard table.

**Done.** While the controller is unavailable, the status names each pending split and its partitions: `status_names_a_split_that_waits_for_the_controller`.

**Why a cancellation is not enough.** Once the child's leader has sent `FinishSplit`, neither shard can know whether it has committed. A parent that thawed would then acknowledge appends that its
release deletes. A cancellation before that request only narrows the gap. So the split must be finished without the controller: the child's import becomes the decision, its leader
gossips the split, and each node adds it to its shard table. Leader epochs, map leases, coordinators and replay nodes all read that table, and would have to accept one that is ahead of the map's version.

## Beside many fork tails

**Symptom.** With 953,500 tails in the shard, the moving partitions took no append for 12.6 to 15 s.

**Cause.** Only records are copied ahead. The whole checkpoint is read, sent, filtered and imported after the freeze, and the last page rebuilds the shard in one `apply`.

**Design.** Import a first export before the freeze, and only the changed keys after it. Restore the state off the replication thread. Both change what `Import` does, and need a gate.
