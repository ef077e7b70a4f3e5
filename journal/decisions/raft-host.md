# The Raft host

**Problem.** Fork threads run under `SCHED_IDLE` and can be descheduled for a long time. A lock that one
of them holds would stall production, yet both classes read the same shards.

| Option | Assessment |
| --- | --- |
| A lock for each log, shared by all threads | Priority inversion. Not measured. |
| Immutable snapshots of each log, published after each append | An allocation for each append, on the hottest path. Not measured. |
| One task owns all replicas; others send it closures over lock-free queues | Chosen. |

A closure does only bookkeeping: it returns reference-counted batches, or the chunk to read. Disk reads,
codecs and sockets stay with the caller. Low-priority closures run 16 or 100 µs at a time, with a yield between
slices.

**The controller is a second instance of the same host,** with its own WAL, identity file and peer
connections. One shared WAL was the starting design. But a storm of wide forks writes 10 KB entries at
thousands a second, and they would lengthen production's group commits. Two instances also keep both state
machines statically typed. The cost is a second sync stream on three or five nodes.

**Snapshots bypass raft-rs.** The leader's `MsgSnapshot` only says where its log starts, and is repeated
after each heartbeat. The follower pulls the checkpoint and the segments that it lacks, replaces its
checkpoint file, and rebuilds its Raft instance exactly as a restart would. The leader keeps no transfer
state that a follower's crash could strand, and the same path repairs a checkpoint that was found corrupt.

**Checkpoints are key-value deltas.** The state machine reports the keys that changed. Merging deltas needs
no knowledge of the state machine, so it runs on a background thread, and the production thread never
serializes more than what changed.

**Deletion does not wait for a checkpoint.** Waiting would force a seal, and so a small segment, for each
retention pass. A snapshot can therefore name a chunk that the sender has since freed. The sender says which
chunks are live, and the receiver applies the same deletion before it serves those offsets.
