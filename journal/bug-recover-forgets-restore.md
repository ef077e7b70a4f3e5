# A forced recovery fell below the IDs and terms of an earlier restore

**Found by** the independent test of the operator's tools, in the fix for [repeated log IDs](bug-restore-reuses-log-ids.md).

**Symptom.** After four restores, the controller lost all replicas and was recovered empty. New forks got lower IDs than their topics, and a fork of a continuous fork was unreadable.

**Cause.** The recovery assumed one ID for each lost entry, but a restore's entry skips up to 2^28.

**Fix.** From protocol 5 on, the catalog continues at least 2^27 above the ID of each topic in the recovered map.

**Test.** `core::recovery_of_an_empty_catalog_continues_above_the_ids_of_a_restored_cluster`.

**Cost.** None for a recovery whose survivor has all skips.

**What remains.** From reading: the map does not show restores after the last creation of a topic, so the lost forks' IDs can still be higher.
A shard that is recovered empty takes its term from the contacted node's view, which is 0 after a restart. Nodes that kept running then ignore its leader until they restart
(`tests/known_bugs/recover_forgets_restore.py`). Starting from the highest term of all shards was not tried.
