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

No quiet run has the spread partitions yet. To try first: reads of two blocks, one at a time, on a replay node, and the best-effort I/O class on 60 nodes.
