# How a WAL commit reaches the disk

## Problem

With small batches, each node makes about 1,000 commits a second. A commit woke a thread four times: the
WAL's thread for the records, the write and the sync, and the Raft host for the result. In these virtual
machines a wake-up is expensive: in a profile of `ingest`, switching tasks was the top symbol of every thread.

## Options

Commit `da08b1a` has all five behind `FORKLOG_WAL_IO`, and `1ef98bb` removes the losers.
`forklog bench --profile freight --agents 0 --history-mb 0 --warmup-s 4 --phase-s 7` ran on a quiet 32-core
machine, three times in turns. The disk has a write cache and no FUA, so every option is a write and a flush.

| Option | Delivery p50, ms | Delivery p99, ms | Cores of six nodes |
| --- | --- | --- | --- |
| `pwrite` and `fdatasync` on the WAL's thread | 2.41, 2.32, 2.29 | 4.2, 3.9, 4.0 | 6.73, 6.57, 6.55 |
| One `pwritev2` with `RWF_DSYNC` on that thread | 2.34, 2.21, 2.21 | 6.9, 3.6, 3.6 | 6.66, 6.45, 6.41 |
| io_uring on the host's thread: a write and a linked sync | 2.23, 2.31, 2.23 | 3.7, 4.3, 3.6 | 6.40, 6.47, 6.36 |
| io_uring on the host's thread: one write with `RWF_DSYNC` (chosen) | 2.08, 2.17, 2.09 | 3.4, 4.1, 3.5 | 5.66, 5.73, 5.56 |
| The same with two commits in flight | 2.25, 2.15, 2.10 | 4.2, 3.8, 3.5 | 5.91, 5.72, 5.61 |

Six runs of three nodes on a noisy 8-core machine gave the same order in CPU: 2.44 to 2.77 cores for the first
option, and 2.15 to 2.34 for the chosen one.

## Choice

The chosen option saves 14% of the CPU and 0.2 ms at p50. The ranges of p99 overlap.

- A linked sync gains little, probably because io_uring runs each sync on a worker thread. That was not traced.
- A second commit in flight gains nothing. It would also need another format: recovery takes a torn commit
  before a complete one for corruption.
- The expectation was that io_uring could not help, because a loop of writes and syncs took the same time with
  `RWF_DSYNC` as without. The gain is in wake-ups, which that loop does not have.

Part of the saving may be work that moved to kernel threads, which a process's CPU time omits. The whole
machine's CPU was not measured for each option. The generator's scheduling delay rose from 0.15 to 0.37 ms at p99.

The host's thread now also encodes the commit, which takes up to about 0.5 ms for each megabyte. Where io_uring
is unavailable, the WAL keeps its thread and uses the second option. Blobs keep theirs too, since it copies
and checksums hundreds of megabytes a second.
