# Controlling fork work

## Problem

The first [I/O scheduler](io-scheduler.md) limited only disk reads. Fork responses had no limit, and in a soak a
draining backlog coincided with production stalls of up to 6.7 s. Fork appends had a fixed 13 MB/s a node. The disk
controller also had two faults:

- Its baseline came from times with little fork load. Under lasting load it drifted up, and beside a noisy
  neighbour it could not tell whose fault the latency was.
- It cut the depth by 30% after any slow 50 ms, and added 0.05 otherwise. If 15% of intervals are slow by chance,
  that alone holds the depth at 0.94. On a busy host it delivered 243 of 450 MB/s.

## Roofline

Six WALs on one virtual disk complete 7,000 to 9,000 syncs a second, of about 0.5 ms each, and keep it busy all the
time. 450 MB/s are 4,700 reads a second, and raise a sync to 0.7 to 0.8 ms. Fork appends add 130 MB/s of writes.
An append waits for 1.5 syncs on average and for two at p99. So on this device no schedule serves 450 MB/s with
less than about 0.4 ms more at p50. The measured rise is 0.5 to 0.7 ms at p50 and 1.3 to 2 ms at p99.

## Design

**Probes.** All nodes cut fork work to 1/16 for 60 ms at each whole second of the wall clock, as BBR drains its queue
to find the round-trip time. They need no message, and nodes on one device pause together. The baseline is the median of
seven probes. Stopping fork work entirely was not tried: it would add up to 60 ms to 6% of first reads.

**An integral controller** replaces additive increase. Its error is signed, so noise that also occurs in probes cancels.
Multiplicative control alone does not converge to equal shares on a shared device; the margin therefore falls slightly
with the limit, as in Swift. `crates/isolation/tests` has these cases in virtual time.

**One pacer for the rest.** Network, cores and WAL bandwidth all show in the latency of production appends, so one limit in
cost a second covers responses, appends, Metadata and creations. The weights are estimates from the bytes written and the
CPU used, and were not tuned. Three separate loops on one signal were not tried.

**Start-time fair queueing** replaces round robin by operation, since an append can cost 50 times a read. A first version
gave a principal with one request at a time only 60% of its share: others advanced the virtual time between its requests.
A principal may now lag by its credit, and has two reads of each fork in the queue.

**First records.** With priority in the queue alone, creation to first record had a p99 of 62 to 117 ms. A new fork passes
the pacer five times, and each time the holder of the turn was waiting for a bulk slice, which takes 10 ms in a probe. Work
on credit now passes the holder too, within a quarter of the limit.

## Options

`bcd2b13` has the switches, and `c5bc1ad` removes them. `freight` with 2.7 GB of history and 12 s phases, 32 vCPUs. These are
single runs that chose the direction; a control above 7 ms had [a stall of the host](thread-model.md#what-the-tail-is).

| Option | p99 without and with agents, ms | Replay, MB/s |
| --- | --- | --- |
| Both controllers, margins of 0.3 ms a sync and 0.5 ms an append; two runs | 14.3, 7.3; 8.6, 5.7 | 406; 443 |
| The disk controller alone | 5.3, 11.6 | 352 |
| A fixed depth of 1, no pacer | 7.3, 14.1 | 397 |
| No isolation | 4.2, 17.1 | 455 |
| 64 KiB of fork appends in flight instead of 256 | 13.9, 8.2 | 371 |
| Agents that append one record instead of 3,000 | 11.5, 7.5 | 451 |
| Fork reads in the best-effort I/O class instead of idle | 4.4, 12.6 | 424 |
| The same with margins of 0.45 and 0.7 ms | 6.9, 9.2 | 423 |
| 60 processes, idle I/O class | 25.3, 29.3 | 175 |
| 60 processes, best-effort I/O class | 22.5, 42.4 | 277 |

`SCHED_IDLE` threads get the idle I/O class, and `mq-deadline` then starts their reads only when no sync is in flight. The
guess was that this makes reads arrive in harmful bursts. Best-effort reads were faster (0.3 against 0.7 ms), and p99 was
worse on both 6 and 60 nodes, so the idle class stays. The margins became 0.4 and 0.6 ms, because 0.3 and 0.5 fell short of
450 MB/s. Those served 391 and 399 MB/s, so the default is now 0.53 and 0.8 ms.

## What it does not see

On separate machines at three times the fork rate, each generator machine ran agents and production clients, and received
230 MB/s, the limit of its link. Appends took 5 to 13 ms on the servers while delivery p99 was 1.8 to 9 s. The queue was on
the clients' side, where no node measures. The round-trip time of production sockets would show it. It was not added:
delayed acknowledgements make it noisy for a client that sends rarely, and that noise would throttle forks.

## A fixed bound against feedback

The `node` profile on separate machines, as in [fork serving](fork-serving.md#separate-machines); three turns each.

| Option | p99 without → with agents, ms | Replay, MB/s |
| --- | --- | --- |
| Feedback (kept) | 24 → 57, 32 → 73, 28 → 85 | 361, 341, 399 |
| A fixed depth of 1, no pacer | 28 → 99, 32 → 65, 27 → 102 | 376, 352, 380 |

The ranges overlap, since the network was the limit there and not the disk. The case for feedback is the one-host table above,
and that no fixed depth fits both a node with its own disk, where it settled at 3 to 8, and six nodes on one, where it is near 1.

## Abuse

Each abusive behaviour, on `76248be`, raised p50 by 1.2 ms at most, and most raised p99 to 20 to 30 ms
([the figures](../measurements/earlier-performance.md#abusive-agents)). A mean hardly sees a stall of 25 ms in 1% of the time. Two causes were found:

- **Windup.** Work that waited during a probe counted as demand, so a limit could rise far above the load. Probes then
  restrained nothing, and a decrease took long to matter. A limit now grows only while half of it is used.
- **Priority inversion.** A trace of a creation storm showed the replication thread blocked 28 times in 6 s inside Tokio's
  `try_recv`, which parks until a preempted sender has finished, and senders run under `SCHED_IDLE`. That call is gone. It also
  blocked 23 times on Tokio's scheduler locks and 19 times on jemalloc's, which fork threads can hold. Those remain; a relay thread of
  normal priority between the pools would remove the former, and is not built.

Halving the limit for seconds after each stall was rejected without a measurement: stalls of the host would trigger it too.

## What the abusive tail really was

The guess above, locks held by idle-priority threads, was wrong. Each behaviour ran on a quiet 32-vCPU machine with a log of every slow
poll, host call, sync and append, a block-layer trace of 7 s and a scheduler trace of 1.5 s. No futex wait of the production or replication
thread was among the nine largest sources of delay in any of nine runs, so the relay thread was not built. The traces showed:

- **The device stops.** In the creation, connection and HTTP loads, single flushes took 6 to 11 ms between issue and completion, some with under
  200 KB in flight, and all nodes' syncs waited together. Such periods last 1 to 5 s, and set a phase's p99 to between 12 and 25 ms. Six
  of 56 control phases, which have no agents, also had such a p99 without stolen CPU time. Three replicas on one device cannot mask them.
- **The controller works as designed.** Unlimited demand always gets the whole margin, 1 ms at the mean, which is 3 to 5 ms at p99.
- **CPU time was nearly free.** A fork of 2,000 partitions, a Metadata response and a re-encoded batch of 16 MB each cost little more than a request.

Two guesses for the device's stops failed. Free-page reporting to the hypervisor raised no interrupt in 18 runs, and turning off jemalloc's
return of pages changed nothing. They are more frequent when more vCPUs are busy, so the host's scheduling of the device's thread is likely, and not shown.

Those periods hide small gains, so the table has the median of the servers' append p99 over half-seconds (* whole seconds).
Each figure is one run of 9 or 10 s.

| Change | Load | Before, ms | After, ms | Decision |
| --- | --- | --- | --- | --- |
| Charges for partitions and re-encoding, a lower margin for surplus work, and best-effort reads | `create-storm` | 6.6 * | 5.3; 4.0 with the short slice | The first two are kept |
| | `connection-storm` | 6.7 * | 3.4 | |
| | `compressed-fork-points` | 9.0, disturbed | 5.3 | |
| | `append-flood` | 8.3 | 9.3 | |
| | `freight` | 4.7, 4.3 | 5.6, 4.7 | |
| The kept two, with an append cost of 20 instead of 8 | `append-flood` | 8.3 | 5.2 | Kept |
| | `freight` | 4.7, 4.3 | 4.4, 5.0 | |
| Best-effort reads alone | `freight` | 4.7, 4.3 | 4.3, 5.1 | Not kept; p50 fell by 0.2 ms |
| 64 KiB of fork appends in flight | `freight` | 5.6, 4.7 | 5.4, 5.0 | Not kept |
| A scheduler slice of 100 µs for production | `freight` | 5.4, 5.0 | 4.8, 5.6 | Not kept |
| Segment writes of 64 KiB | `freight` | 4.4, 5.0 | 4.0 | Not kept: one run, and the pauses near the timer's resolution |
| Those, and agents' batches of 32 KiB | `freight` | 4.4, 5.0 | 4.2, 4.4 | Bounds the gain of splitting batches, at 0.6 cores more |
| Those, and one best-effort read in flight | `freight` | 4.4, 5.0 | 4.1, 3.9 | Not kept |

The gains of the charges and of the lower margin were not measured apart. The flood escaped the controller because segments of fork appends
are still written during probes, which probably raised the baseline. With best-effort reads, in one run, 450 MB/s of replay added 0.1 ms at p50, and 25 MB/s of appends added
another 0.6. The lower margin does not apply to the disk classes, where it would let forks outrank a consumer that catches up.

The flood's earlier rates counted records when they entered the producers' buffers, which overstated them by up to 67 MB/s.

## The disk's share of the remaining gap

`crates/env/examples/measure_disk` has no server code. With evenly paced load, the agents' bytes and CPU use raise its p99 by 1.0 to 1.4 ms,
so the goal of 1 ms is at the limit of this device. `freight` adds about 3.5 ms, since its tasks arrive in bursts and its commits are larger. With the data
directories in RAM it added 0.9 ms (3.8 to 4.7, one run), which is the share of threads, queues and sockets. Pacing all agents evenly would
queue their tasks: a fixed depth of 0.5 halved the rise at p50, and finished 38 of 83 tasks in time.
