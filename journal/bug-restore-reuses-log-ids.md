# A restored cluster repeated log IDs and leader epochs

**Found by** the independent test of the operator's tools, as two bugs.

**Symptom.** After a restore, a new topic got the ID of one that was created after the backup. A running librdkafka consumer of that one received the new topic's records, or skipped
them under the same name. Running Java clients ignored all Metadata, whose leader epochs were lower than before, and stalled.

**Cause.** The catalog's IDs and each group's term continued from the backup. Only a forced recovery skipped past what a lost history can have used.

**Fix.** A replica on a suspect disk adds 1,000 to its term if every other member was recovering at its first answer. The controller's leader takes a term that is 1,000 above that of
its last skip for a restore, and proposes `SkipAbandonedIds` ahead of any other command. That skips a random count of IDs, so two restores of one backup differ too.
From then on every name counts as reused, so an abandoned position is refused.

A shard's sole voter keeps its term. With the step, a copy of a grown cluster's first node made the views ignore the real leaders, since a view's term never falls.

**Test.** `scenarios::restored_cluster_repeats_no_log_id_or_leader_epoch`.

**Cost.** Each restore, forced recovery of the controller, and 1,000 of its elections skips 2^27 to 2^28 IDs. A `chown` of all disks after a crash counts as a restore.

## What remains

A restore of all volumes equals a power loss on every node. Skipping at each start would cover it, but a few restarts would use up the 2^30 epochs; it was not tried.
A second restore of one backup takes the same step in its terms, and can skip fewer IDs than the first, so that a position from between the two is not refused.
The test is `tests/known_bugs/volume_restore_reuses_ids.py`.
