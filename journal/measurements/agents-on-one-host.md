# Agents beside production on one host

## Method

`benchmarks/measure_agents.py` with `--warmup-s 2 --control-s 7 --phase-s 10 --ramp-s 3 --drain-s 5 --history-mb 2000 --set memory_limit_mb=450 --idle-forks 0`,
on an otherwise idle 32-vCPU machine, without LTO. The build had timers around each wait of fork work. Each row is one run.

## The benchmark sent every replay to one node

The deep partitions were the topic's first ones, and [consecutive partitions now have one leader](../decisions/partition-locality.md). So in these runs of `a58cf198`, one node served
all replays and all appends of narrow forks.

| Flags | Tasks done and refused, of 83 | p99 without and with agents, ms | Replay, MB/s | Mean WAL sync with agents, ms |
| --- | --- | --- | --- | --- |
| `--idle-forks 27000` | 36, 47 | 5.3, 8.2 | 176 | 0.51 |
| `--fork-records 1` | 22, 61 | 6.5, 8.7 | 123 | 0.63 |
| `--replay-mb 1 --history-mb 300`, which leaves the appends | 83, 0 | 6.3, 7.7 | 8 | 0.56 |
| The same with `--wide-share 0` | 83, 0 | 4.9, 5.9 | 8 | 0.48 |
| `--client librdkafka` | 0, 69 | 16 after a stall at its start, 17 | 69 | 0.60 |
| `--nodes 60 --set memory_limit_mb=45` | 6, 62 | 26.0, 26.5 | 113 | 2.7 |
| `--replay-nodes 2` | 83, 0 | 6.7, 14.6 | 447 | 0.93 |
| The same with a store and a quarter of the cache | 55, 28 | 5.6, 18.5 | 299 | 1.24 |

- **Appends are not the main cause.** They add 1.0 to 1.4 ms. The guess was that batches of 256 KiB in the shared WAL would set p99.
- **One storage node serves at most about 180 MB/s** within its margin, on a disk that six WALs keep busy. So without replay nodes, agents that all read one range of partitions are refused.
- **A replay node paces nothing,** and its reads nearly doubled the sync time of the disk that it shares here. That is the largest remaining delay on one host, and absent on separate machines.

## With the deep partitions spread

On `c8028d60` before its rebase, six nodes with 1,400 MB of history in batches of 8 KB and 27,000 idle forks finished 83 of 83 tasks at 443 MB/s, and refused none. The host had a load of 70,
and p99 was 241 ms without agents and 23 ms with them, so that run gives no ratio.

Three more runs of that build had history in batches of 16 KB, no idle forks, and 24 reserved cores. Other work shared the disk, so their p99 also says little.

| Layout | Tasks done and refused, of 83 | p50, and p99, without and with agents, ms | Replay, MB/s |
| --- | --- | --- | --- |
| Six nodes, two replay nodes with a quarter of 1,000 MB, a store | 83, 0 | 1.9, 4.2; 17, 27 | 451 |
| The same with cold caches of full size | 83, 0 | 2.1, 4.4; 28, 53 | 450 |
| Three nodes of 512 MiB, two replay nodes, 400 MB, no store | 83, 0 | 2.7, 4.0; 19, 21 | 449 |

Quiet runs shortly before `3665b77d`, with the flags of the method and two runs each:

| Layout | Tasks done, of 83 | p99 without and with agents, ms |
| --- | --- | --- |
| Six nodes | 83, 83 | 8.6, 11.7; 8.0, 9.3 |
| With replay nodes | Not recorded | 6.1, 11.1; 5.6, 8.8 |
| librdkafka | 68 to 77 | 15.6, 29.8; 13.1, 24.6 |
| SQL queries | | 6.0, 14.0; 6.9, 13.5 |

## What adds the delay

The runs from here on are of `3665b77d` with temporary switches, on an otherwise idle 32-vCPU machine, without LTO. **Each is one run**, with
`--nodes 6 --agents 500 --history-mb 1000 --history-batch-kb 16 --idle-forks 0 --warmup-s 1 --control-s 5 --ramp-s 2 --phase-s 7 --drain-s 2 --set memory_limit_mb=450`.

The first suspect was the replay nodes' disk reads, of 1 MiB and up to 32 at once. *Shallow reads* start at two of 128 KiB, and grow only under lasting demand.
The second was their threads, which have normal priority. `6f8cc1a9` has both changes, and `f13a8b8c` removes them.

| Replay nodes | Change | Tasks done, of 59 | p99 without and with agents, ms | WAL syncs a second, with agents |
| --- | --- | --- | --- | --- |
| 2 | None | 59 | 6.5, 9.8 | 8,046 |
| 2 | None, again, while the host took CPU time | 10, and 6 refused | 7.3, 627 | 3,555 |
| 2 | Shallow reads | 59; 59 | 6.8, 10.0; 8.7, 12.5 | 8,085; 5,260 |
| 2 | Idle priority | 59 | 6.3, 8.5 | 8,330 |
| 2 | Both | 59 | 6.4, 11.6 | 7,292 |
| 2 | Both, cache writes of 256 KiB, and 96 KiB of fork appends in flight | 59 | 7.2, 12.6 | 6,720 |
| 0 | None | 59 | 6.0, 10.7 | 8,302 |
| 0 | `max_fork_delay_us=1000` | 57 | 6.5, 9.6 | 8,444 |
| 0 | 96 KiB of fork appends in flight instead of 256 | 59 | 6.3, 8.4 | 9,986 |

- **The suspect was wrong.** Shallow reads changed neither p99 nor the syncs, and made a task's replay take 219 ms instead of 149.
- No other change is separable from the disk's own variation, so none was kept. p99 follows the rate of syncs, which is near 11,000 beside idle agents.
- What both layouts share is the agents' appends: 25 MB/s, against production's 15, each written six times to the one disk. A separate WAL for forks would not remove those writes.
  To try next: fewer bytes in flight, in alternating runs, and fork segments that are written only once.

## librdkafka's tasks

They were not refused, but cut off by a drain of 5 s. With the default of 10 s, one-record history, 3,000 agents and a phase of 12 s, 99 of 99 finished. p99 was 15.6 ms without agents and 31.7 with them.

| Median stage of a task with one partition, ms | Before creation | Replay | Append | Reading back |
| --- | --- | --- | --- | --- |
| Built-in client, batches of 16 KB | 8 | 551 | 231 | 27 |
| librdkafka | 118 | 5,541 | 989 | 863 |

Each stage starts a new client, and each read ends with a long poll of 500 ms, since librdkafka reports the end only after an empty fetch. The replay is slow because it is paced:
the servers and production's clients take 23 of the 32 cores, and the work limit fell to 75 MB/s. The phase replayed 367 MB/s of 450, so **a long run may build a backlog**.

## Overload, abuses and 60 processes

The same flags, without replay nodes. Abuses have `--control-s 4 --ramp-s 1 --phase-s 5 --drain-s 1`, and 3,000 forks a minute unless stated. The goal of 1.15 times is for separate machines.

| Load | p50, and p99, without and with agents, ms | Served |
| --- | --- | --- |
| `--nodes 60 --history-mb 2000 --drain-s 6 --set memory_limit_mb=128` | 9.2, 10.1; 23.4, 27.6 | 59 of 59 tasks |
| `--forks-per-minute 5000 --agents 3000` | 3.1, 4.9; 5.5, 12.8 | 1,068 MB/s; of 583 tasks, 60 done, 461 refused, and the rest cut off by the drain |
| `append-flood`, 1,000 a minute, **before the limit below** | 3.2, 8.4; 6.3, 213 | |
| `create-storm` | 3.1, 3.9; 6.0, 11.2 | |
| `group-flood` | 3.2, 3.6; 6.1, 10.2 | Refused by the quota |
| `commit-loop` | 3.2, 4.9; 5.5, 12.9 | Refused by the quota |
| `connection-storm` | 3.1, 3.6; 5.3, 9.6 | |
| `scan` | 3.1, 3.9; 6.1, 11.8 | 2,427 MB/s |
| `hot-partition` | 3.1, 3.9; 6.0, 14.9 | 911 MB/s |
| `stall` | 3.3, 3.4; 6.0, 6.3 | |
| `compressed-fork-points`, 1,000 a minute | 3.1, 3.6; 5.5, 11.6 | |
| `interfaces`, 500 a minute | 3.1, 4.3; 5.4, 11.0 | |
| `backfill`, 500 a minute; the control had a stall | 3.4, 4.1; 15.8, 14.4 | 450 MB/s |
| `query`, 16 agents, `--record-content shipment` | 3.1, 3.5; 5.2, 10.3 | |
| The same with two replay nodes | 3.2, 5.2; 6.2, 13.0 | 8.9 cores of the replay nodes |
| The same with shallow reads and idle priority | 3.2, 3.5; 5.6, 9.2 | 4.4 cores, so probably half as many queries |

Saturating agents add 4 to 9 ms. Each of six controllers on one host allows 2 ms above its own baseline and half of that baseline's spread, so the goal is missed by design.

**A flood of appends defeated the controller.** The work limit rose to a median of 834 MB/s while p99 was 213 ms. At that rate six nodes write 1.5 GB/s, which is the disk's limit. The likely cause is that segments are written
after the appends, also in probes, so the baseline rose with the flood, and the margin is proportional to it. Appends now have a fixed ceiling of 18 MB/s on a node, which is four times `freight`'s demand on six nodes.

| Two alternating runs on a host with a load of 60 to 80, and 100 MB of history | p50 without and with the flood, ms | p99, ms | WAL syncs a second |
| --- | --- | --- | --- |
| Without the ceiling | 7.8, 15.4; 5.8, 10.6 | 38, 53; 23, 68 | 1,522; 2,699 |
| `ab61ef91` | 8.9, 8.5; 7.0, 7.3 | 59, 53; 29, 19 | 5,704; 6,482 |

The ceiling also slows one agent's large append on a node that has spare capacity. Pausing the writes of fork segments in probes would need none, but a segment holds both classes (not built).
