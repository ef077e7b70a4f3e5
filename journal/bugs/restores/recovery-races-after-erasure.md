# A newly formed shard started again after an erasure

**Found by** `tests/operations/test_recovery_after_restore.py`, when it first ran on a release build with the restore commands.

**Cause.** The test backs up a new cluster, restores it and erases three nodes within 6 s, most of which
the nodes are stopped. The cluster map had not yet recorded that shard 0 had had a leader, so its three empty replicas formed a new group at term 1.

**Fix.** [A shard serves only after that record](../replication/erased-shard-continues-empty.md). The test had waited 4 s instead, and no longer does.

**A wrong guess.** The first simulator scenarios assumed which nodes hold shard 3, so one passed without the fix and one failed with it. They now read the placement.
