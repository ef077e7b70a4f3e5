# After two replaced disks, a shard continued from a lagging replica

**Found by** the independent test of the operator's tools. The shard continued at offset 20 instead of 70, the status was healthy, and a severed fork showed 50 records that its parent received after the fork.

**Cause.** The answer of an erased replica counted as evidence that it had acknowledged nothing.

**Fix.** A replica remembers whether it has *lost data* (an empty or corrupt disk, or a rollback that a peer proved) or is only *suspect* (a copy). One that has lost data takes no bound from
the answers while the recovering voters form a quorum. Suspect ones still do, so a whole cluster restores from copies without an operator. The status names the groups that wait, and
`cluster recover` forces them, without `--lost-nodes`.

The erased replicas outlive that recovery, which the lost ones never did. With the old configuration on their disks, two of them could have elected a second leader. So a replica that the latest
configuration excludes stays in recovery until its log has that configuration.

Forcing every group whose majority is recovering would have needed no new request. It was rejected: a restored cluster is in that state for a second, and its voters would elect beside the forced one.

**What cannot be told apart.** Two disks that are both restored from old copies look like two disks after a `chown`, or like part of a whole restore. They recover from the third.

**Tests.** `scenarios::two_replaced_disks_wait_for_the_operator`, `scenarios::two_replaced_disks_of_three_nodes_lose_nothing_that_the_third_has`.

**Cost.** Two replaced disks need the operator even if the third replica is complete, since it cannot know that. `GetReplicaHealth` is new in protocol 5. The WAL's `trusted_incarnation` has the new value 1, which earlier releases also distrust.
