# Two races after all replicas of a group are erased

**Found by** `tests/operations/test_recovery_after_restore.py`, when it first ran on a release build with the restore commands. **Neither is fixed.**

**An erased shard started again at term 1.** The test backs up a new cluster, restores it and erases three nodes within 6 s, most of which
the nodes are stopped. The cluster map had not yet recorded that shard 0 had had a leader, so its three empty replicas formed a new group.
That is the window which [the earlier fix](../replication/erased-shard-continues-empty.md) left.

**A recovered controller issued the ID 268,435,482 after 647,819,166.** Release 0.3 does not record in the map which IDs its restores skip, so a recovery
asks the shards for their highest ID. By reading, a replica that has just started has not applied the end of its log, and reports too low an ID until
its shard has a leader. The failure disappears if the test waits for those leaders.

| Option | State |
| --- | --- |
| Acknowledge no append until the map records the shard's first leader | Not built. A new shard's first append would need the controller. |
| Count a node as ready only then | Not built. It narrows the window, but clients can write to a node that is not ready. |
| Refuse `cluster recover`, with a retriable error, until each shard that needs no recovery has applied its log | Not built. It does not cover the unapplied entries of shards that are recovered too. |

The tests now establish those preconditions, and keep their earlier timing in three cases, in which only these symptoms are expected failures.
