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

## A second restore of one backup

**Symptom.** A topic was created after each of two restores of one backup, under one name. If the second had skipped fewer IDs, running consumers of Java 3.8.1, librdkafka and kafka-python
skipped 3 of the new topic's 5 records.

**Cause.** Only a lower epoch counted as that of an earlier log of the name.

**Fix.** A log with an ID from 2^27 on, which only a skip reaches early, also supersedes the epochs that are 65,536 or more above its own plus its epoch base. The margin exempts its own leader epochs, and the
logs that follow it closely. The epoch of a known log with another name stays valid, as a lower one does. All three clients then read 5 of 5 records.

A skip that grows with the wall clock was rejected, and not measured: a burst of forks can outrun any rate that does not soon wrap the epochs, and IDs would then repeat.

**Tests.** `test_position_from_another_restore_of_the_same_backup_is_refused`, `only_a_log_from_after_a_restore_supersedes_a_far_higher_epoch`.

**Cost.** Such a log refuses a copied position of a much later log whose tombstone is evicted.

## Limits of the epochs

The sixth of successive restores wrapped the epochs. Running consumers of the same three clients then read all records of a topic that was recreated across the wrap.
But the independent test of the core found that librdkafka ignores the lower leader epochs from then on, and skips records at the name's next reuse (`tests/known_bugs/restores_wrap_log_epoch.py`).
A smaller skip would delay the wrap, and make two restores of one backup collide more often. It was not tried.

The epoch base is from reading, and not measured. It grows by up to the highest term at each reuse in one of 4,096 buckets of names. At a term of 1,000, a million reuses in one bucket or more hold its leader epochs
at 2^31 - 1. They then neither rise nor fall, so a client cannot recognize outdated Metadata by them. Positions do not contain the base.

## What remains

- A restore of all volumes equals a power loss on every node, so only a skip at each start covers it. That was built: each new leader process of the controller skipped as a restore does, and the script passed.
  It was not kept. It fails `restored_cluster_repeats_no_log_id_or_leader_epoch`, which requires that a restart skips nothing, makes every name of every cluster count as reused, and wraps the epochs after 4 to 8 failovers.
  It also leaves the terms and the offsets of the backup's topics to repeat.
- A second restore of one backup takes the same step in its terms. A step by the wall clock was not built: at one term a minute, about 2,000 reuses in a bucket would exhaust the epoch base after a year.
- Two skips are within the margin of each other in about 1 of 1,000 cases, and more often with a large epoch base.

The test is `tests/known_bugs/volume_restore_reuses_ids.py`.

**Current tests.** `c9a8deef` and `6e41910c` removed those two tests and `restores_wrap_log_epoch.py`. The present rules for epochs have `position_of_an_earlier_log_is_recognized_across_the_wrap`
and `only_an_epoch_from_before_the_restore_can_be_of_a_lost_log`.
