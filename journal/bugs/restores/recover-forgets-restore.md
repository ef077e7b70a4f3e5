# A forced recovery fell below the IDs and terms of an earlier restore

**Found by** the independent test of the operator's tools, in the fix for [repeated log IDs](restore-reuses-log-ids.md).

**Symptoms.** After restores, the controller and a shard lost all replicas and were recovered empty.

- After one restore, the nodes that had kept running ignored the shard's leader until they restarted.
- After four, new forks got lower IDs than their topics, and a fork of a continuous fork was unreadable.

**Cause.** A restore adds 1,000 to each term, and the recovery took the term only from the empty replicas and the view of the contacted node, which had restarted.
It also assumed one ID for each lost entry, but a restore's entry skips up to 2^28.

**Fix.** From protocol 5 on, the recovery asks each remaining storage node for the terms in its view and the highest log ID in its replicas (`GetSeenCounters`).

- A shard continues above those terms. If its survivor has lost data, it also continues above the terms of all other groups, since a restart of all nodes resets their views.
- The catalog continues at least 2^27 above the ID of each topic in the recovered map.
- The map does not show restores after the last creation of a topic. So a second entry, `SkipUsedIds`, moves the catalog 2^27 above a higher ID that a shard has.

**Tests.** `tests/operations/test_recovery_after_restore.py` and `core::recovery_of_an_empty_catalog_continues_above_the_ids_of_a_restored_cluster`.

**Cost.** A forced recovery takes one more request to each node and one more catalog entry.

**Limits.** From reading: a lost fork of which no shard has a log can still have a higher ID than a new log, and so can any lost fork until `SkipUsedIds` commits. Neither is an ancestor of a new log.
