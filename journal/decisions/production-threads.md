# One runtime for each production thread

## Problem

At 25,000 one-record batches a second, one production thread took 38 µs a record, and four took 66. The guess was that wake-ups and hand-offs between threads made the difference.

**That guess was mostly wrong.** One thread is saturated, so it answers late, and each fetch then carries more batches. It made 2.8 system calls a record instead of 3.8, not counting sleeps,
at 14 µs each instead of 17. The profile is flat, and consists of cache misses: 100 instructions, most of them loads, have a third of the samples, and no function has over 4%.

## Options

`forklog bench node-load --nodes 6 --warmup-s 2 --phase-s 2.5 --set memory_limit_mb=512`, in tmpfs, without LTO, on 24 reserved cores of a busy Xeon. One run each; each row adds to the one above.

| Variant | Production, µs a record | All pools | p99, ms |
| --- | --- | --- | --- |
| Three threads that share a runtime | 68.6 | 136 | 7.9 |
| One runtime for each | 63.7 | 132 | 8.2 |
| Each polls every 0.5 ms (chosen) | 54.7 | 125 | 8.2 |
| [Rounds of 2 ms](replication-rounds.md) (chosen) | 56.7 | 96 | 10.4 |
| The replication and link threads also poll every 0.5 ms | 57.0 | 95 | 11.8 |
| Two production threads | 49.7 | 89 | 12.1 |
| One, which is 97% busy | 39.0 | 79 | 13.5, and 33 in another run |

On an [idle host](replication-rounds.md#on-an-idle-host), separate runtimes alone saved only 1 to 2 µs, and the interval that they allow saved 13.
The patch for the row on the replication and link threads preceded the chosen design, no longer applies, and is in no commit.
Transparent huge pages for the heap changed nothing: 56.2 µs against 57.0.

- A thread polls at intervals only above 8,000 task polls a second, so a synchronous client never waits for it.
- Without work stealing, a few heavy connections can share a thread. So one that is over 80% busy passes a task to one below 40%, every 100 ms.
- One thread has no headroom at this load, so machines of 6 to 15 cores now get two.

| Not built | Reasoning, not measured |
| --- | --- |
| Filling one thread before the next | Most of its gain is the saturation that causes the tail. Connections arrive before their load, so hundreds would have to move in a burst. |
| Sleeping in Tokio's hook before a thread parks | A thread that finds a task after the hook does not poll its sockets, so they could wait for several intervals. |
| Holding produce responses | A connection has 150 requests a second, so a hold of 1 ms joins one response in seven. |
