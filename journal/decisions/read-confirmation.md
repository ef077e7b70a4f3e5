# Confirming reads

**Problem.** No answer may be a stale negative. Every Fetch response has one: each partition's high
watermark, and each empty partition. The `freight` profile has about 60,000 fetches a second.

| Option | Assessment |
| --- | --- |
| raft-rs's read index for each fetch | A round trip on the delivery path, and two messages for each follower. Not measured. |
| Confirm only an empty response, after its long poll | Nearly free, but a response with one readable partition still states the end of the others, and librdkafka reports end-of-partition from that. |
| A leader lease for fetches; quorum rounds for the rest | Chosen. |

One mechanism gives both. Each heartbeat carries its send time and followers echo it. The time that a
majority has echoed confirms the reads that arrived before it, and starts the lease. Reads that arrive
during a round share the next. ListOffsets, out-of-range errors, committed offsets, fork points at the end and
catalog reads always wait for a round; a fetch does so only when the lease has lapsed.

The lease is safe because:

- A follower grants no vote for 75% of the election timeout after a leader's message, measured on its
  monotonic clock and not in ticks. The lease is 90% of that.
- A restart counts as such a message, since it may have erased one.
- A leadership transfer revokes the lease for the rest of the term, as its `MsgTimeoutNow` can arrive at
  any later time. If the transfer fails, the leader has itself elected again.
- The time is read after a frame arrives, so a pause cannot backdate a promise.

**No read index to wait for.** The leader applies an entry in the same poll in which it commits, even
before its own sync. Its state therefore includes everything that anyone can have been told. It also
means that the two fastest of three disks decide an append's latency, not the leader's and one other.

**Fetch sessions.** A partition that is at its end has a watcher in its shard (see `journal/measurements/tail-latency.md`), which fires before
the next append is acknowledged. A later fetch does not read that partition again: it checks that the
shard still has a lease in the same term. So a fetch costs its changed partitions plus at most one check
for each shard. A client without sessions gets the same saving, since the connection keeps the state.

## Suspended and frozen machines

`CLOCK_MONOTONIC` stops during a suspend, so a deposed leader resumed with up to 405 ms of lease. Stamps and leases now use
`CLOCK_BOOTTIME`. A follower's promise stays on the monotonic clock, where a suspend only lengthens it. No real machine was
suspended: the simulator cannot stop Tokio's clock on one host, so it moves the other clock ahead instead.

A hypervisor can hide a pause from every clock.

| Option | Assessment |
| --- | --- |
| Also expire by the wall clock | The guest's wall clock is corrected only some time after it resumes. Not built. |
| A quorum round for each empty response | Idle consumers with short waits would cause rounds all the time, and high watermarks would still rest on the lease. Not measured. |
| Check the lease again when an empty long poll ends | Chosen. It costs one clock read. |

A lease that is valid 405 ms after the request arrived comes from a heartbeat that was sent after it, whatever the clock did
before. Clients that wait 500 ms therefore get no stale empty fetch. In the scenario, the frozen leader gave one without this check.
