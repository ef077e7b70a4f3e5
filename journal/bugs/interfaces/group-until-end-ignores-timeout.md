# `consume --group --until-end` ignored `--timeout`

**Found by** the independent test of the interfaces.

**Symptom.** It ran on silently after the cluster had stopped.

**Cause.** Only the path without a group had a timeout for progress.

**Fix.** It fails after `--timeout` without a record. A join gets the rebalance timeout on top, since it can wait for a killed
member's session.

**Tests.** `pytest::test_until_end_in_a_group_ends_when_the_cluster_has_stopped`.

**Cost.** None.
