# A replica that could not write kept leading

**Found by** the independent test of the core. A shard's segment directory was deleted or made read-only, or its checkpoint deleted, on a running node. The node served no read of that shard, and soon refused the appends of all others.
A full leader also refused appends for ever, although both followers had space.

**Cause.** Only a stalled WAL ended a leadership. Other writes were retried for ever, while their entries filled the shared write cache. Directories were created once, a missing checkpoint did not count as damage, and reads opened files for writing.

**Fix.** Replicas have *impairments*, which followers report in heartbeat responses. A leader with a lasting one hands over to a less impaired follower. Making them part of `can_lead` was rejected: a fault of all three would then also stop reads and deletions.
A follower that cannot flush gets no entries while the others are a quorum, and what it holds, up to half of the write cache, does not count against other shards.
Deleted directories are created again, a missing checkpoint is replaced by a peer's, and reads need no write access.

**Tests.** `scenarios::replica_that_cannot_write_hands_over_and_blocks_no_other_shard`, `scenarios::deleted_directories_and_checkpoints_are_restored_on_a_running_node`,
`scenarios::write_failure_of_all_replicas_leaves_a_leader_for_reads_and_deletions`.

**Cost.** A node with a blocked replica can exceed its write cache by half. Earlier releases ignore the field, so during an upgrade they hand leadership back to an impaired node.
