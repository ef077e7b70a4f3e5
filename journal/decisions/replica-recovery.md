# Recovery of a replica that has forgotten something

**Problem.** Raft assumes that a replica never forgets a vote or an acknowledged entry. An erased disk,
a restored copy or a corrupt WAL breaks that, and one such replica plus one that merely lags can elect
a leader without a committed entry.

## Rejoining

| Option | Assessment |
| --- | --- |
| A new replica ID, added as a learner, promoted, and the old ID removed | Clean in Raft's terms. It takes three configuration changes for each of a node's 24 to 48 replicas, and a second mechanism for the case in which a majority is suspect, since then no configuration change can commit. Not measured. |
| The same ID, with a recovery exchange as in Viewstamped Replication | Chosen. |

The replica asks every other voter for its term and last log position. A vote that it cast is known to
the candidate, so it adopts the highest term and marks that term as voted. An entry that it
acknowledged is known to the leader that sent it, or else to another follower if it was committed, so
the highest position bounds what it must hold before it votes.

The same exchange covers three cases that would otherwise each need code: a new group (all logs are
empty), a whole cluster restored from copies (the most recent log is caught up at once, and the others
vote for it), and a corrupt checkpoint. It needs no controller.

**Why every voter and not a majority.** With five voters, the forgotten vote can be for a candidate
outside the answering majority, and the replica would vote twice in that term. With three voters the
two rules are the same. The price: a replica cannot recover while another voter of its group is down.
`journal/decisions/membership-change.md` extends the exchange to changing members, and removes that price for five voters.

**Two traps in raft-rs.** A leader never probes below what a follower once acknowledged, so the query
resets that follower's progress, once for each recovery. A heartbeat's commit index relies on the same
number; a recovering replica ignores it, or it would commit entries of a divergent log. Frames of a
peer's earlier connection are dropped, since one could acknowledge entries that the peer has lost.

**A moving target.** Under load the leader's last position is always ahead of the follower's. Any answer
since the start of recovery is a valid bound, so each voter's lowest one is kept.

## Noticing

| Option | Assessment |
| --- | --- |
| Distrust every unclean restart | A power loss of all nodes then needs all three replicas back, which breaks the promise for one replica down. |
| File identity (inode and birth time) alone | Misses block snapshots and `rsync --inplace`. Kept as a first check. |
| Peers remember a boot count and a WAL position | A restored copy that boots again has the same count as the boot that it lost. |
| Peers remember (incarnation, random boot ID, WAL position); the node keeps where each boot ended | Chosen. |

Every Raft frame carries the triple, and idle peers get an empty frame twice a second, so followers of
one leader also remember each other. Their memory goes into their WAL once a second. At first that record
did not advance the advertised position, to spare idle nodes a write a second. That lost acknowledged data
in the simulator: an idle node's position stood still, so a follower that was cut off later could not tell
a snapshot of it from the real disk. The position now rises every second.

The independent check with stock clients then lost acknowledged records: one follower was cut off, the other
was restored with `rsync --inplace`, and the leader stayed down. Inodes were unchanged, and no reachable peer
had seen past the copy. The simulator had missed it because it models that case as a block snapshot and lets
every peer hear from the node after the copy. The WAL now records the wall time each second, and a node
distrusts WAL files whose `ctime` is over 2 s later, which no restoring tool can avoid. A `chown` of the files
causes a needless but safe recovery.

What remains undetectable: a block-level rollback by less than about a second, or one that no reachable
peer has seen past. It looks exactly like a power loss.

## After an undetected rollback

The replica that still has the lost entries returns to a leader that lacks them. raft-rs does not compare committed entries, so that replica stayed
out of sync without a message. The scenario found a worse case: if the leader had compacted its log, a snapshot silently replaced the only copy.
The replica now compares the leader's positions with its committed terms, keeps its log, and `cluster status` names it. Repairing it automatically
would destroy the acknowledged records, so that is left to the operator.

A snapshot's position contradicts nothing. `0be576d` sent the first index of the leader's term in each heartbeat. That passed by
timing: the intact node's return exposes the restored disk, its recovery causes an election, and the new term starts after the divergence.
`9d7b856` sends the starts of the last 32 terms with the snapshot offer instead. They are not stored, so a leader that has restarted
and compacted past the divergence still overwrites the replica.

## Corruption that nobody caused

A rebuild logged an invalid checksum on a healthy disk. The guess was right: the source had deleted a fork's chunk between its
manifest and the read, and the hole reads as zeros. A first scenario did not reproduce it, because the next source sends a
new manifest. With the third replica down, as in a rebuild, the first seed logged the same message. No data was wrong, but the node was
not ready until repair had copied the segment again. A failed copy now fetches the manifest again, and counts as damage only if that is unchanged.
