# Earlier figures of forks at scale

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

With 30,000 live forks, a node uses no more idle CPU than without them, restarts in 3 s, and frees their disk and memory
after the drop. In [the soak](#the-30-minute-soak), disk, memory and file descriptors reach a steady level. Fork creation misses its latency
goal, and so does production beside agents on these machines.

## Machines

Virtual machines with AMD EPYC cores and 4 GiB a core. Their speed differs by up to a factor of 2, and some lost up to 1.4 cores to other
tenants. The network is tunneled, with a round trip of 2 ms and about 230 MB/s into a machine. So
latencies do not compare with the goals, which are for one host: see [Performance](earlier-performance.md).

| Name | Machines |
| --- | --- |
| Single | Three nodes and the generator on one machine of 8 cores. Each node is a controller voter. |
| Cluster | Six nodes with `memory_limit_mb=512` (537 MB) and three generators, each on a machine of 6 cores, running `freight` [from several machines](../../docs/reference/benchmark.md#several-machines). |
| Separate | Six such nodes on machines of 8 cores, two generators for production and four for agents (`--worker-count 6 --agent-workers 4`). |

Figures are of `c5bc1ad` unless another commit is named. With three runs, they are the median, and the worst in parentheses.

## Creation and depth

Single: `forklog bench forks --only width,rate,history,depth`.

The first six rows include the changes of `3ff4655` and `e4791f0`. There is no production load.

| Figure | Goal | Measured |
| --- | --- | --- |
| One partition at the end, p50 and p99, ms | 1 and 5, under load | 2.0 (5.2) and 3.2 (15.2) |
| One partition by timestamp, p50 and p99, ms | The same | 1.6 (4.3) and 2.5 (12.4) |
| 2,000 partitions, p99, ms | 10, under load | 6.7 (26.9) |
| 2,000 partitions by timestamp, p99, ms | 25, under load | 8.7 (28.4) |
| Pipelined creations a second | 40,000 on 32 cores | 26,383 (25,348) |
| Read time at depth 64 and 1,000 over depth 1 | 1.05 at 64 | 1.01 (1.09) and 1.11 (1.14) |
| Creation p50 with 1 MB and 5 GB of history, ms | Equal | 1.5 (2.8) and 1.8 (2.7) |
| Written for each fork, the same two, KB | Equal | 18 (19) and 19 (20) |

## Idle forks

Single: `forklog bench forks --only idle --idle-forks N`. Each fork inherits 2,000 partitions, and retention has passed its prefix.

| Figure | Goal | 30,000 forks | 300,000 forks, one run |
| --- | --- | --- | --- |
| Largest node without forks, MB | | 247 (247) | 245 |
| Largest node with them, MB | 300 for 30,000 | 292 (293) | 547 |
| Creating all, s | | 15.8 (18.2) | 206 |
| Dropping all, s | | 0.8 (0.9) | 8.8 |
| Last drop to no fork-held disk, s | 30 | 3.8 (5.6) | 5.9 |

## 3,000 active and 27,000 idle forks

Cluster, one run: `--history-mb 1000 --replay-mb 2 --forks-per-minute 1000 --abandon-share 0`. The generators were killed after 226 s,
and `retention.ms` was set to 10 s. That left 31,210 forks, which alone held 33 GB. A fifth of the active ones had written up to 3,000 keyed
records across all partitions.

| Figure | Goal | Measured |
| --- | --- | --- |
| Idle cores a node | No idle CPU | 0.03 to 0.05; 0.03 to 0.04 after the drop |
| A voter's memory after the load, MB | 300 | 426 to 449: missed. The write cache is 185 of it, the catalog 45 and the tails 57. |
| A voter's memory after a restart, MB | 300 | 204 and 217; at most 356 during the restart |
| Restart after SIGKILL until `/readyz`, s | | 3.2 and 3.3 |
| Last drop to no fork-held disk, s | 30 | 2.7 |
| Memory 35 s later, of nodes that were not restarted, MB | As without forks: 289 to 296 | 296 to 320 |

## A burst of 3,000 creations, and a drop of 30,000 forks

Separate, with 6-core servers, one run of `6a1bbf7`: `--retention-ms 60000 --history-mb 5400 --control-s 40 --phase-s 150 --burst-forks 3000
--drop-idle-forks true --sample-interval-s 1`.

| Figure | Measured |
| --- | --- |
| Delivery p99 without and with agents, ms | 38, 46 |
| p99 of each 5 s without agents, ms | 34 to 46 |
| The same with agents, ms | 33 to 55, and once 90, before the burst |
| At the burst: median of the 30 s before; the next three, ms | 51; 50, 48, 46 |
| The same at the drop, ms | 40; 41, 35, 36 |
| Burst complete after, s | 2.6 |
| 99% and all dropped after; 95% of their 13 GB free after, s | 3.8, 10; 13 |
| Creation of one partition in tasks, p50 and p99, ms | 17, 55 |
| Tasks done, % | 100 |
| Production errors; failed checks | 0; 0 |

Neither event raises p99 measurably. The goal is 1.1 times the control's p99 in every interval, and the agents' ordinary load misses
it in half of them.

## The 30-minute soak

Separate, one run with the changes of `1718c4f`: `--retention-ms 60000 --history-mb 5400 --control-s 60 --phase-s 1800 --sample-interval-s 5`.
`benchmarks/plot_soak.py` draws the plot from the report. A pin lasts two tasks of an agent and one lease, which is 13 minutes, so disk
should stop growing in minute 15.

![Disk, memory and file descriptors during the soak](soak.svg)

| Figure | Goal | Measured | Result |
| --- | --- | --- | --- |
| Failed checks, of 1,052 million records; production errors | 0; 0 | 0; 0 | Met |
| Disk | Flat | 84 to 90 GB from minute 15 | Met |
| Memory of all nodes | Flat | 2.6 to 2.9 GB from minute 2 | Met |
| Peak of the largest node, MB | 537 | 528 | Met |
| File descriptors | Flat | 6,400 to 8,000, and up to 9,600 in one backlog; 611 afterwards | Met, but for the backlog |
| Replay, MB/s; tasks done, % | 450; 99 | 495; 99.95 | Met |
| Used disk and `du` of a node 36 s after the final drop, GB | Freed in 30 s | 0.5, and 0.6 to 4.8, of about 14 | Missed by `du` |
| Memory of a node then, MB | As without forks: 289 to 296 | 290 to 390 | Fragmentation remains |
| Delivery p99 without and with agents, ms | 1.1x | 40 and 129; worst 5 s 384 | Missed |
| p99 of 5 s, median of each 3 minutes, ms | 1.1x | 34, 33, 41, 32, 35, 47, 37, 59, 205, 132 | Missed in four |
| `forklog fork usage` in minute 16, s | | 3.6 | |

- Around minute 18 one server lost up to 2.9 cores to other tenants and fell behind on fork work. Waiting tasks kept their connections and
  forks. It had caught up by minute 23.
- In the last six minutes one of production's two generators lost 1.5 of its 4 cores. The other's medians were 32 and 37 ms then.
- The controller's leader was at its memory limit, and refused forks four times.
- [An earlier run](retention-at-scale.md#the-third-soak) of this build was stopped in minute 21, after a server had lost half of its cores.

## Full-scale metadata

`crates/core/examples/measure_metadata` generates metadata without its data; [the journal](metadata-scale.md) has the method. These
runs are on the single machine, with the server's allocator options in `_RJEM_MALLOC_CONF`. Each of the 30,000 forks covers all 2,000
partitions, five times `freight`'s share, of a 30-day-old topic.

| Metadata | Heap, MB | Resident after a restart, MB | Its peak, MB | Restart, s |
| --- | --- | --- | --- | --- |
| 30,000 forks at the end | 175 | 206 | 212 | 0.6 |
| 30,000 forks at random timestamps | 262 | 310 | 312 | 0.5 |
| 30,000 forks with 2 hours of history | 288 | 336 | 344 | 0.7 |
| 30,000 mixed forks, a third with 1,550 inherited tails | 291 | 335 | 344 | 0.8 |
| 300,000 forks of one partition | 263 | 268 | 293 | 2.1 |
| A node's 6.5 TB of history, in 32 MiB segments, without an [object store](earlier-object-store.md#measurements) or those allocator options | 69 | 88 | 88 | 0.9 |
| 500,000 idle tails | 84 | 85 | 105 | 1.3 |

The last row predates batch digests, which raise its heap to 100 MB. The heap meets the goal of 300 MB in each case. Resident memory is up to 12% above it in three.

## Branch points

`cargo run -p forklog-core --example measure_metadata -- branch-points DAYS BUDGET_MIB` generates the
[branch points](../../docs/guide/branches.md#branches-at-a-past-time) of 2,000 partitions that take 1.5 million records a second, and of 400 groups
with 20 partitions each. Each row is one run of the development profile, on the single machine while it was overloaded by other work.

| Retention | Budget, MiB | Points | Widest spacing | Heap, MB | Resident after a restart, MB | Checkpoint, MB | Restart, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 day | 320 | 2,101 | 1 minute | 53 | 76 | 56 | 0.2 |
| 7 days | 320 | 10,741 | 1 minute | 274 | 340 | 285 | 0.6 |
| 7 days | 64, as with the default memory limit | 2,622 | 16 minutes | 67 | 96 | 70 | 0.3 |

A point takes 25.6 kB, and its Raft entry 50 kB, which is 10 kB/s. With 7 days of points, the medians for each are 0.3 ms to encode it, 0.13 ms to
choose the points to remove, 0.06 ms to apply it, and 0.6 ms to find and decode it.

On 5 nodes of that build with 480 shards, and the same partitions and groups, nine consecutive points were 4.9 to 5.1 s apart. In 20 calls of
`POST /v1/branches` each, a branch with all 400 groups took a median of 32 ms at a past time, and 135 ms at the present.
