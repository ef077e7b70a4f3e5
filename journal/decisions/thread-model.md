# Thread model

## Problem

In `freight` without agents, six nodes use 6.5 cores for 12,000 appends and about 50,000 fetches a second, and
the profile is flat. Is a thread-per-core runtime faster?

## Roofline of one small append and its four deliveries

Counts are from `perf stat` on one node for 2 s, divided by its 2,000 appends a second as leader.

| Stage | Unavoidable | Measured |
| --- | --- | --- |
| Production thread: one Produce and four Fetch exchanges | 10 system calls | 13, and 1.5 sleeps |
| Replication thread, as leader of one and follower of two | 8, fewer with coalescing | 8.3, and 1.7 sleeps |
| WAL thread | A write and a sync for each group commit | 2.4 calls and 2 sleeps |
| Latency | `linger.ms` 1, then 1.5 syncs of 0.5 ms, then 5 hops of 0.1 ms: 2.2 ms | p50 2.3 ms |

62% of the production thread's samples are in the kernel. `sendto` alone is a quarter, because on loopback it
also runs the receiver's TCP code and wakes it. So the system calls are within 1.3 times their minimum, and p50 is
at the roofline of this disk. A batch of sends through io_uring would save the entry into the kernel (`do_syscall_64`
has 0.5% of the samples) and none of the TCP work; it was not built for sockets. It was for the WAL.

## Options

Commit `bcd2b13` has them all behind `EXPERIMENT_RUNTIME` and `EXPERIMENT_SLICE_US`; `c5bc1ad` removes them.
`forklog bench --profile freight --history-mb 0 --agents 0 --idle-forks 0 --warmup-s 3 --phase-s 10 --set memory_limit_mb=256`,
32 vCPUs, three alternating runs. The first run of each lost 8 to 37 CPU-seconds to the host, the others 0 to 3.

| Model | p50, ms | p99, ms | p99.9, ms | Cores |
| --- | --- | --- | --- | --- |
| A production and a replication thread, each a one-worker Tokio pool (kept) | 2.67, 2.32, 2.27 | 7.2, 5.3, 4.6 | 10, 8, 8 | 6.8, 6.7, 6.5 |
| The same on current-thread runtimes | 2.91, 2.31, 2.26 | 8.0, 5.0, 5.0 | 11, 7, 9 | 6.7, 6.5, 6.5 |
| Thread per core: two pinned connection threads and a pinned replication thread | 3.47, 2.34, 2.37 | 10.6, 5.5, 5.0 | 15, 9, 8 | 7.3, 7.2, 7.2 |
| One thread for connections and replication | 3.15, 2.37, 2.25 | 9.9, 6.9, 5.3 | 52, 26, 8 | 5.6, 5.5, 5.4 |
| The first, with a scheduler slice of 100 µs | 2.79, 2.40, 2.33 | 7.1, 5.9, 4.5 | 10, 23, 7 | 6.9, 6.9, 6.8 |

Pinning costs 10% more CPU and gains nothing: a pinned thread cannot leave a vCPU that the host has taken away. One
thread saves 17% of the CPU, and has the worst tail, since it is then 80% busy. The variant with pinned threads still
has one Raft host for all shards; a host for each core would also split the group commit, and was not built.

## What the tail is

In about half of all phases, with or without agents, one or two stalls of 20 to 60 ms set p99.9, and in a short phase
also p99. The first guesses were BBR's pacing on one-way peer connections, and bursts of offset commits. A scheduler
trace showed neither. It showed threads, the generator's too, that were on a CPU for 7 to 64 ms during which that
CPU took no timer sample: the host was not running the vCPU. One stall was in the guest kernel's deferred
initialization of memory. CUBIC against BBR made no consistent difference on four machines. The stalls that were ours
came from deleting WAL files and segments on a file system mounted with `discard`, and are fixed.

## 60 processes on one host

They use 16.5 cores for the same load, since nothing coalesces when a node has 200 appends a second: each message is
its own system call and wake-up. The disk is the other limit. It completes 15,000 syncs a second, so each of 60 WALs
waits 3.6 ms for one. An append waits for 1.5 of them, which with `linger.ms` and the hops puts p50 at 7 ms or
more; it was 7.9 to 9.0. For p99, two slow syncs of 7.8 ms each already pass the goal of 15 ms.

| Change (one run each, without agents) | Result |
| --- | --- |
| One thread for connections and replication | 15.2 cores against 16.4; p50 6.2 against 9.0 ms; p99 29.7 against 25.3 |
| Jitter for the nodes' reports, which all arrived within 20 ms of each second | Kept. Its gain was not isolated: the host took 4 to 20% of the CPU in those runs. |
| The `none` I/O scheduler instead of `mq-deadline` | p99 33 against 52 ms in the same disturbed runs; not repeated |
