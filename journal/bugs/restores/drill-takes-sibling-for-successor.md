# A drill of a backup from before a restore took production for its successor

**Found by** a model-written tester, also in release 0.4.0: `drill_of_older_backup_exits`.

**Symptom.** The drill's nodes, which had only `seed_addresses`, marked themselves as superseded and exited.

**Cause.** Both clusters were restored from one predecessor, and the drill's map still had its addresses, at which production answered.

**Fix.** A cluster that does not descend from this one counts as its successor only if it also answers at an address in the node's `initial_nodes` or `seed_addresses`.

**Test.** `test_drill_of_a_backup_from_before_a_restore_runs_beside_its_original`.

**Cost.** A node of an earlier restore whose configured addresses are all outdated no longer stops for a later restore of the same predecessor, unless it reads its claim.
