# What the code assumes of raft-rs and of Linux

A model that had not written the code read `replication`, `storage` and `env` against the source of raft-rs 0.7.0 and the list of its
later commits. The system calls were judged from their documented behaviour as the model knew it, and by experiment where that is stated.
Each fix has a test. Except for the directory's, each test was seen to fail with its fix removed.

## Mismatches

| Assumption | Fact | Consequence | Fix |
| --- | --- | --- | --- |
| A leader's term is durable, so its messages need not wait for the WAL. | A sole voter leads in the `Ready` that raises its term. | After a power loss it could lead that term again, and a learner would keep other entries at the same positions. It takes a group that grows from one voter. | Messages wait until the term is durable. |
| A follower's election deadline is after its promise. | Each close of the leader's connection moved the deadline forward, and raft-rs does not guard a replica's vote for itself. | After two closes with no message between them, a leader could be elected during the old one's lease. | No campaign during the promise. |
| A smaller window takes effect at once. | `Inflights` stays full until its count is below the new size, and a heartbeat response frees one message. | A follower that had lost up to 256 messages got nothing for up to 25 s. In [a zone's return](../measurements/cluster-scale.md#the-return-of-a-zone), 48 of 72 replicas waited about 8 s. | The follower is probed again. |
| The window bounds a lagging follower's traffic. | Each heartbeat response sends one more append, or repeats the probe. A follower that was never in sync in the term kept the window of 256. | Catch-up filled the peer's connection, and delayed heartbeats into elections. | Raft sees a response only if its heartbeat followed the last entries. Windows are set at each tick. |
| A process has no write in flight once its directory lock is free. | A direct write through io_uring outlives the process. | It could land on a commit that the next process had acknowledged. | Each WAL file is locked, and the write keeps that lock. |
| A directory that exists is durable. | Its entry needs a sync of the parent, which `mkdir` or a killed process has not done. | A power loss could remove a new `data_dir`. | The entry of the last existing directory is synced too. |

The experiment for io_uring: a node ran on ext4 on a loop device, whose backing file system was frozen, and was killed. Two seconds
later the process was gone, its directory lock was free, and the device had 2 to 3 writes in flight. With the fix, the WAL file's lock was
still held then. The overwrite itself was not provoked.

## Checked, and no mismatch

| raft-rs | Why it holds |
| --- | --- |
| No call between `ready` and `advance_append_async`, and entries are readable by then | `handle_ready` only stores the entries in between. |
| `on_persist_ready` in order; persisted messages after it | A `Ready` without a record joins the last pending write. Only heartbeat responses go early, and a start counts as a promise. |
| `advance_apply_to` at most to the persisted index; no compaction past it | The state machine runs ahead, but raft-rs gets its own committed entries' index, and eviction checks that one. |
| `become_leader` asserts a persisted log | Vote requests follow the WAL, and a sole voter waits for it. |
| Configuration changes | raft-rs sees none. The tracker is replaced only after an append or a restart, so no candidate loses votes. |
| Snapshots | `MsgSnapshot` never reaches `step`. Each is reported as failed, which returns the follower to probing. |
| Read index and its lease | Neither is used. The heartbeat's context is cleared before `step`. |
| A transfer bypasses promises, and ends after an election timeout | The lease is revoked for the rest of the term. A target is always a voter. |
| Later fix: `next_idx` stays above `matched` (2fbeee5) | It takes a reordered rejection, and the next response repairs it. |
| Later fix: the buffer of unstable entries shrinks (ad13f3d) | It holds one poll's entries, without their data. Not measured. |
| Other later changes | By their titles they concern read index, forwarding, applying unpersisted entries and scans for configuration entries. |

| Linux | Why it holds |
| --- | --- |
| A write and its sync | They are one `RWF_DSYNC` write, so no link can be cut. |
| Short writes and `ENOSPC` | The whole commit is written again, and nothing is acknowledged before. Other writes loop. |
| A failed sync can mark pages clean | The process exits. Recovery reads with `O_DIRECT`, and a state file is renamed only after its sync. |
| `O_DIRECT` is no sync | Every file is synced, also when recovery reads what a killed process wrote. |
| An unaligned direct read at the end of a file | It returns 0 on ext4 and XFS, by experiment. |
| `fdatasync` covers the length | Only `ctime` can be older, which hides no rollback that it would otherwise show. |
| Hole punching | Only whole dead pages. A file's name is durably gone before its live pages are. `fallocate` allocates nothing here. |
| `rename` and removal | File sync, rename in one directory, directory sync. |
| Errors of `close` | Nothing relies on data that was not synced before. |
| `EINTR` | Signals do not interrupt I/O on local disks. Elsewhere a WAL write would stop the node. |
