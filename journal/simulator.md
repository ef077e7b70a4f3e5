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
