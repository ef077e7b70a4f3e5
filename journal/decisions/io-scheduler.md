# I/O scheduler

The controller described here was replaced; see [controlling fork work](isolation-control.md). The queues remain. The example
now measures only the WAL.

## Problem

Cold fork reads delay WAL syncs on the same device. Fork threads run under `SCHED_IDLE`, so a lock
that they share with another class can be held for a long time.

## Options

| Option | Assessment |
| --- | --- |
| One priority queue with a dispatcher | Needs a lock or a channel that fork threads share with others. Not measured. |
| A fixed rate limit | Cannot give forks an idle disk and protect a busy one. Not measured here. |
| A queue for each class, with an adaptive depth (chosen) | Classes see each other and the WAL only through atomics. |

Depth is the mean number of operations in flight; below 1 it is one operation and a pause. Each
50 ms it rises by 0.05, or falls by 30% if the mean sync latency exceeds 1.25 times its baseline plus
0.3 ms. Priority lowers a class's depth while a higher class has I/O in flight. It does not block the
class, because a continuous scrub would then starve forks. The values in `scheduler/policy.rs` are
first estimates.

## Measurements

`cargo run --release -p forklog-storage --example measure_latency -- DIRECTORY`, on a 32-core
virtual machine shared with compilers (load average 10 to 12). One WAL syncs 60,000-byte records
back to back, and 32 readers miss the cache on 128 KiB blocks. Runs last 2 s. The second series used
a modified copy of the example, which has no readers-only phase.

| Series | Readers | WAL alone, p50/p99 µs | With readers, p50/p99 µs | Read MB/s |
| --- | --- | --- | --- | --- |
| 1 | Fork pool | 315/709 | 438/5290 | 64 |
| 1 | Fork pool | 354/1194 | 468/5253 | 26 |
| 1 | Fork pool | 365/3997 | 421/5293 | 45 |
| 2 | Fork pool | 245/638 | 465/1320 | 232 |
| 2 | Fork pool | 348/1071 | 543/2634 | 254 |
| 2 | Background pool | 320/709 | 550/1656 | 346 |
| 2 | Background pool | 354/1412 | 513/2099 | 244 |
| 2 | None (control) | 341/1054 | 358/1199 | 0 |
| 2 | None (control) | 280/783 | 467/4876 | 0 |

In the second after the WAL stopped, the readers of series 1 reached 793 to 957 MB/s.

The guess after series 1 was that `SCHED_IDLE` threads cause the 5 ms tail. Series 2 did not support
it: the two pools are alike, and a control without readers also reached 4.9 ms. The cause is not
established, and the policy needs tuning on a quiet machine. One weakness is visible already: the
controller cannot tell a neighbour's load from its own, and then slows forks for no gain.
