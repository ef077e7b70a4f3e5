# A full node never freed space

**Found by** the independent test of the core. A follower whose volume had filled stayed full after DeleteRecords. A node that returned after retention had replaced its data filled a volume that was large enough.

**Cause.** Both ways to learn of a deletion needed space: the WAL for its entry, and a snapshot for the new segments, which were copied before the old ones were freed.

**Fix.** A replica frees what the leader's checkpoint no longer has, without installing it. It does so before it copies a snapshot's segments, if space is scarce, and every 5 s while it is full and out of sync. The leader then takes a checkpoint every 10 s.
A reserve would not do: others can take it, and a follower that lags needs the space of all that precedes the deletion.

**Wrong guess.** Freeing only the segments of durable checkpoints was not enough. The waiting writes, all of deleted records, took the freed space again.

If others shrank a running node's volume to about four times its write cache, the WAL alone could still take all the freed space. [The disk account](../../decisions/disk-account.md) ended that.

**Tests.** `scenarios::full_leader_hands_over_and_frees_its_volume_after_a_deletion`, `scenarios::returning_node_frees_expired_segments_before_it_copies_new_ones`.

**Cost.** Until it has caught up, the replica's state names chunks that it lacks. If it crashes meanwhile, it can need its peers to start voting again. The time was not measured.
