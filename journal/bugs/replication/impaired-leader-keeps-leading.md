# A node with a saturated link or a hung write keeps leading (open)

**Found by** model-written testers. The first case may be why some shards took no append for 88 s on [60 machines](../../measurements/sixty-machines.md).

| Script | Symptom | Cause | Fix to try |
| --- | --- | --- | --- |
| `saturated_link_blocks_elections` | At 10 Mbit/s, a killed node's shards have no leader for 45 to 173 s | Votes wait behind the appends of all shards, in one queue of 64 MiB and the kernel's buffers | Give each peer's connection a send window, and keep further appends in the sender |
| `slow_link_keeps_leadership` | A node whose link is too slow is named as slow, but keeps its shards | A handover needs a follower that is in sync, and none is | Step down once the links to each quorum are saturated |
| `hung_segment_write_stops_leader` | One hung write fills the write cache, and the node refuses appends to all its shards | Only a returned error impairs a replica, and only the WAL has a stall timer | Impair a replica whose flush has completed no operation for 5 s |
| `hung_wal_write_blocks_replication` | On FUSE, a hung WAL write leaves the node's clients without an answer | The kernel runs that io_uring request inside the submitting call, on the replication thread | Set `IOSQE_ASYNC`, except on ext4 and XFS |

**Attempt.** All four fixes were built, and the scripts passed, although the last election still took 10 to 13 s. They are not merged: with them, seed 2 of
`stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows` fills a disk, probably since the schedule shifts and its margin is thin. The window's cost in throughput was not measured.
