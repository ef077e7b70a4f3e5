# Simulator: our own runtime, disk and network instead of turmoil

## Problem

The promises must hold under power loss, old disks, pauses and one-way partitions, and the bugs
need several of these within milliseconds. Real processes reach few such orders in an hour, and
cannot repeat one. The simulator has to run the shipped code, and replay a seed exactly.

## Options

None of the alternatives was built or measured.

- **turmoil.** It has hosts, virtual time, TCP and a file system. But it steps one Tokio runtime
  for each host on every tick, so idle virtual time costs real time, and our checks wait for leases
  and retention. Our faults would also have been additions to it: loss and reordering of frames
  inside a TCP stream, disk copies with and without file identities, and varied task order
  within a host. The server already takes its runtime, disk and network as traits, so turmoil's
  main convenience, types that mirror Tokio's, saves nothing.
- **madsim.** It replaces Tokio at build time, so the simulated build differs from the shipped one
  in every crate.
- **Only the state machines, without I/O.** The fastest, but it leaves out recovery, the order of
  syncs and the request handlers, where we expect most bugs.
- **One current-thread Tokio runtime with paused time (chosen).** Time jumps to the next timer. A
  wrapper around each task adds pause, kill and seeded delays.

## Decisions within it

- **Frames are faulted inside a connection.** TCP neither reorders nor duplicates, but a reconnect
  or a full send queue has that effect on Raft. Faulting whole Raft frames reaches those states far
  more often than resets do. Other frames stay in order, because their protocol relies on that.
- **A kill releases sockets and locks by process, not by `Drop`.** A task can stop its node while it
  holds a lock, so dropping the other tasks at that point could deadlock.
- **A panic hook reports panics.** `catch_unwind` around a task misses those that a `RemoteHandle`
  catches and nobody awaits.
- **A failed sync loses data that reads still return,** as on Linux. A model in which a retry writes
  the data would let a retrying server pass.
- **Each seed enables a subset of faults.** With all of them on, the cluster is mostly unavailable
  and commits little that a fault could damage.
- **Loss of synced data waits for a healthy cluster.** Two replicas that forget one entry are outside
  the promises, and would report violations that no server can avoid.

## Cost

Delays are whole milliseconds, Tokio's timer granularity; a faster operation only yields. Server
code must avoid unbiased `select!`, `watch` and randomly keyed hash tables. The replay test
compares a hash of all events to detect a breach.

## Runs of 10,000 seeds

| Commit | Seeds 0 to 9,999 |
| --- | --- |
| `98e826d` | 4 failed; see the last two rows below |
| `95f0193`, `43b567e`, `597dc8d` | All passed |
| `756087d` | All passed: 94 hours of virtual time, 184,059 faults, 12.2 million appends and 366,000 forks, in 377 s on 24 threads of a busy host |

## Bugs that the simulator found in the server

Before these runs, the replication and server crates had only unit tests of single functions, and
the end-to-end tests had no clock jumps, full disks or power loss. A seed reproduces its failure only on
the code that it ran on.

| Symptom | Cause | Fix | Why earlier tests missed it |
| --- | --- | --- | --- |
| A node that was restored from a block snapshot voted, and acknowledged records were lost. | Peers recognize an old disk by the WAL position that they last heard. An idle node's position stood still, so a peer that was cut off before the next append knew nothing newer than the snapshot. | Witness records are written every second and count toward the position (`7f95c03`). | A file copy has new identities, which expose it without a peer. The position check was tested as a comparison of given numbers, not on an idle node. |
| After a clock jump on one node, records could be deleted before `retention.ms`. | Append times come from several nodes' clocks, but a node that had just started or resumed had no live peer and used its own alone. | Appends and group commits are refused until a peer's clock is known. After a pause the peers' last clocks still count. Retention waits 1 s more for delayed reports (`7f95c03`). | It takes a wrong clock and an append in the first moments after a start or a pause. Real processes on one machine share a clock. |
| A producer got the error of a dropped fork after the name was created again. | A connection repeats a batch's error for its pipelined successors. It kept the error by name and producer ID, for any later sequence gap. | The error is kept with its epoch and sequence, and applies only to successors. A carried "unknown topic" becomes a plain retry (`7f95c03`). | One producer on one connection must span a refusal, a drop and a new creation. Each had been tested alone. |
| A follower that needed a snapshot did not catch up under load. | During the installation the leader evicted the entries after the snapshot, so the follower needed another one. | The leader keeps entries that a responsive follower lacks, up to half the cache budget or 4 MiB more (`7f95c03`). | It takes continued appends and a cache that is small against the installation time. The simulator's caches are a few segments. |
| A node that started on a full disk stopped. | Writing the identity file or the cluster map at startup treated `StorageFull` as fatal. | Both wait for space (`7f95c03`, `897fa94`). | Full disks were tested in the storage crate, on the WAL, checkpoints and segments. Nothing restarted a whole node on one. |
| A fork that was in use expired while a disk was full. | Any node over its pin budget blocked all renewals, although the fork's creation had reserved headroom for the longest lease. | Renewal by use continues over budget for the first half of `max_fork_lease_ms` (`7f95c03`). | Leases were tested in the catalog, which knows no disk budget. The disk must stay full for longer than a lease, and only the workload has leases of 2 s. |
| A flipped bit in a segment's last page was never repaired. It was never served either. | The scrub verified the index and the blocks, but not the padding after them. | The scrub requires zero padding (`7f95c03`). | The storage test asserted that a flip in the padding is *not* reported. The scenario instead compares the whole file with the original. |
| After a power loss, a shard never regained its quorum. | The leader's recovered state named chunks that it had already freed. Both followers failed to copy them with its snapshot, and without a quorum it could not learn again that their deletion was committed. | A segment that the source cannot read is left to repair, and the installation continues (`562fa52`). | It takes a deletion after the last checkpoint, a power loss that forgets its commit index, and two followers that both need a snapshot. |
| A group's committed offsets vanished (seed 74). | Commits were dated by the lower median of the clocks. With two live nodes and one clock weeks behind, the group looked idle for over 7 days. | Commits are dated like appends (`98e826d`). | It takes a commit while one node is silent and another's clock is over 7 days slow: 1 seed in 400. |
| Records were deleted early, and a retry was appended twice after its producer's state expired (seeds 3200, 5183 and 9596 of 10,000). | Two nodes' clocks were wrong one after the other, and the first one's last report was still live. | A step of the cluster's time towards earlier expiry counts only after 5 s (`journal/decisions/cluster-time.md`). | The jumps must be under 3 s apart and in the same direction. The first runs had 1,200 seeds. |
| A wiped node stayed out of sync for over two minutes (seed 7881). | Its checkpoints were written one at a time, at the rate that also limited the leader, so it gained almost nothing. | A backlog is written eight checkpoints at a time. | It takes a disk on which syncs, not bytes, limit ingest: 2 KiB segments and slow operations. |

## A bug that the simulator missed

A node that was restored with `rsync --inplace` voted while the only peer that could expose it was
down (`journal/decisions/replica-recovery.md`). The simulator treated that restore as a block snapshot, and its
scenario let every peer hear from the node after the copy. The simulated disk now has a restore in
place, and a scenario isolates the third node before the copy.

## A coordinator that no Metadata response had listed

On `1911736`, seed 11 with `UnconfirmedHandover` left three clients blocked for 120 s. Later commits passed it only by their schedule.

The workload's client was wrong, and the server was right. Replay node 9 entered the routing at 27.79 s, 0.1 s before the workload began to stop.
FindCoordinator then returned node 9 and its address 3,439 times, without an error. The client discarded the address, and looked the ID up
among the brokers of earlier Metadata responses: 7 and 8. Its retry sends no Metadata, and no other client refreshed that shared list any more.

The client now uses the address in the response, as the protocol intends. On `1911736`, the same run passed when the client did so only after
500 failed attempts, which keeps the schedule up to the blocked state. No limit or check changed.
`reaches_a_coordinator_that_no_metadata_response_has_listed` is the regression test.
