# A split's freeze could stop production for long

**Found by** a model-written tester: `split_needs_controller` and `fork_tails_prolong_split`.

## Without the controller

**Symptom.** Two controller voters failed during a split's last step. The moving partitions took no request until one returned, although all their replicas were up.

**Cause.** Only the catalog's `FinishSplit` ended a freeze, since every node routes by the map's shard table.

**Why a cancellation is not enough.** Once the child's leader has sent `FinishSplit`, neither shard can know whether it has committed. A parent that thawed would then acknowledge appends that its release deletes.

**Fix.** The child's committed import is the decision. While the catalog has not recorded it, the child's leader announces the split to all nodes every 0.5 s. They add it to the shard table of their map,
where it also stays pending, and keep it through later maps until one has it.

- Clients, groups, transactions and uploads then use the child. The frozen parent serves its remaining groups, and leaves the moved ones out of its listings.
- All that deletes waits for the catalog, which lists pins by shard: the parent's release, and the child's retention, collection and compaction. So a forced recovery can still repeat the import.
- No node stores an announcement, and none keeps it through a restore, since a copy of the child's disk can be from before its import.
- The child's `term_offset` is now part of its import. If each leader computed its own, a late `FinishSplit` could lower the leader epochs that a later announcement had given to clients.

**Test.** `split_serves_partitions_and_groups_while_the_controller_commits_nothing`.

**Cost.** A new peer request, behind `AnnouncedSplits`. The parent keeps its copies until the controller returns.

## Beside many fork tails

**Symptom.** With 953,500 tails in the shard, the moving partitions took no append for 12.6 to 15 s.

**Cause.** Only records are copied ahead. The whole checkpoint is read, sent, filtered and imported after the freeze, and the last page rebuilds the shard in one `apply`.

**Fix.** A shard with more than `max_split_tails` tails, 20,000 by default, is not frozen. Its leader counts them for one request, which three callers send:
`split-shard` is refused with the count and the setting, the controller defers its proposal, and the child's leader abandons a split whose parent has passed four times the limit during the copies.
A split that a forced recovery repeats is already frozen, and is not checked. Topics' partitions do not count, since only a split reduces them.
The default keeps the pause below 2 s. At a load average of 120 on 32 cores, moved partitions waited 0.8 s and commits 1.2 s with 19,070 tails, and 1.9 and 2.0 s with 49,582 (one run each).
With 57,210 tails, the original script's command was refused.

**Corrected.** The first version abandoned a split at the limit itself. A model-written tester's `tails_cancel_automatic_split` showed that the controller then never repeats it, so two of six nodes led no partition.
`freight` alone abandoned 1 and 2 of 6 splits, with about 26,000 tails. A started split now has four times the limit, which by the figures above and below pauses appends for about 3 s.
Repeating it automatically was not built: the map does not have an abandonment's reason, and each attempt leaves an empty shard.

**Tests.** `test_split_is_refused_above_the_default_tail_limit` replaces the script, which now ends at that refusal, and fails without the fix. No test bounds the pause below the limit.
The simulator has `started_split_finishes_with_four_times_the_tail_limit`, `shard_with_too_many_tails_is_split_only_after_their_forks_are_dropped` and `split_is_abandoned_if_its_parent_gains_too_many_tails_during_the_copies`.

**Cost.** A setting, and a peer request behind `SplitSizeChecks`. Such a shard does not spread over new nodes until its forks are dropped, or the operator raises the setting.
The controller's deferral is not in the status. An abandoned split still exports the whole checkpoint. The freeze itself is no faster.

**A shorter freeze,** reasoned about and not built. Each part needs a gate.

- The child stages whole logs page by page before the freeze, apart from its visible state, so that no snapshot or reclamation sees chunks whose segments it lacks.
- The parent's leader keeps the changes of its checkpoints since that export, since reading and sending the whole file alone takes seconds.
- After the freeze, the child replaces only the changed logs and the state outside logs, and makes the staged logs visible.

A limit was rejected at first, since a cluster with many written forks could then never spread them. The setting leaves that choice to the operator.

**Before the fix.** In one run with 228,840 tails, moved partitions waited 4.4 s and commits 5.1 s, against 0.2 and 0.4 s in its control.
A scenario with a few thousand tails and slow simulated links did not show the delay, for an unknown reason.

## A forced recovery recorded an announced split twice

**Found by** a model-written tester: `recovery_records_split_twice`. It was a regression of the announcements.

**Symptom.** After `cluster recover`, the groups that had stayed in a split's parent got `NOT_COORDINATOR` for good, while the status was healthy.

**Cause.** A lagging catalog adopts the map of the recovering node, which had the announced split in its table. `FinishSplit` then added it again, so the table counted more splits than the parent.

**Fix.** The catalog adopts that map without its announced splits. Only protocol version 7 has any, so older entries replay as before.

**Test.** `recovery_from_a_map_with_an_announced_split_records_the_split_once`.

**Cost.** One copy of the map for each recovery.

## Verdict on the replaced script

A model-written tester, who wrote neither, compared `test_split_is_refused_above_the_default_tail_limit` with `fork_tails_prolong_split`. **It is right for the refusal, and weaker than the script.**
It has the script's topic and records, and the default limit. It checks the exact count in the error, and that no shard was added. It depends on no timing.
But it has one node and no production load, so nothing checks the script's bound of 6 s for a split that is accepted. Such a bound would assert a speed, so only the measurements above support it.
