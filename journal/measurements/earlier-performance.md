# Earlier figures of latency, isolation and forks

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

[Benchmark](../../docs/reference/benchmark.md) describes the profiles and the method. Other figures are in [Replay nodes](earlier-replay-nodes.md#measurements) (separate machines), [Comparison](earlier-comparison.md) (Apache Kafka),
[Scale](earlier-scale.md) (60 machines), [Forks at scale](earlier-forks-at-scale.md) (memory and the soak) and [Operations](../../docs/operations/operations.md#failover) (failover).

## Twelve machines

`benchmarks/machines/twelve.ini` ran on 12 storage nodes and 20 generators, each a shared virtual machine of 6 vCPUs, with a build without LTO. It has 400 partitions, 1,000-byte records,
a read fan-out of 4 and no agents. The cells list every run of 10 s, in ms. No run had a failed check or a production error.

| Client; MB/s a node; producers | System | Delivery p50 | Delivery p99 | p99 of the median generator |
| --- | --- | --- | --- | --- |
| forklog's; 25; 32 | 0.4 | 17, 16, 16 | 193, 38, 41 | 34, 31, 35 |
| | 0.4 with TLS | 18, 18, 18 | 41, 48, 38 | 31, 32, 33 |
| | 0.3.0 | 29, 28, 29 | 181, 66, 74 | 60, 64, 61 |
| The relay's; 25; 40 | [Coalesced relay](../../benchmarks/README.md#the-relay) | 21, 20, 21 | 827, 114, 46 | |
| librdkafka; 10; 32 | 0.4 | 12, 13, 13 | 28, 75, 58 | 23, 34, 26 |
| | 0.4 with 4 [broker IDs](../../docs/guide/kafka-clients.md#broker-aliases) a node | 13, 13, 13 | 60, 49, 27 | 21, 22, 21 |
| | 0.3.0 | 30, 33, 30 | 125, 133, 139 | 105, 135, 141 |
| librdkafka; 25; 160 | 0.4 | 36, 37, 39 | 157, 315, 289 | 132, 203, 180 |
| | 0.4 with 4 broker IDs a node | 57, 63, 62 | 1,113, 1,448, 1,727 | 352, 619, 262 |
| | 0.3.0 | 87 | 444 | |

The goals of 25 and 30 ms are missed. The network is a user-space tunnel, and a delivery needs two round trips. Under the first row's load, one took 4 ms at the median and 10 ms at p99,
and with 160 librdkafka producers 11 ms at the median. In each run the worst generator also lost 0.4 to 3 cores to other tenants.

A power loss of all 12 servers at 10 MB/s a node lost nothing: `forklog verify` checked 384,000 records, and the generators 17 million deliveries. The slowest delivery took 12 s.

## Release 0.3.0

Twelve storage nodes and eight generators, each a shared virtual machine of 6 vCPUs, with a round trip of 1.5 ms. In `forklog bench`,
32 producers write 1,000-byte records, with a read fan-out of 4 and no agents. The cells list the delivery p99 of every 10 s run, in ms.

| MB/s a node | Partitions | forklog's client | `--client librdkafka` |
| --- | --- | --- | --- |
| 2.5 | 2,000 | 15, 15, 16 | 23, 28, 18 |
| 10 | 400 | 56, 47, 33 | 96, 90 |
| 25 | 400 | 57, 53, 56 | Not run |

On one 32-vCPU machine, three runs of `forklog bench --profile freight --history-mb 4000 --warmup-s 5 --phase-s 15 --ramp-s 5 --drain-s 8`:

| Further flags | p99, ms | Without agents | Replay, MB/s | Agents' tasks done, % |
| --- | --- | --- | --- | --- |
| `--producer-scope process` | 16, 7.3, 7.1 | 6.3, 9.3, 8.4 | 258, 177, 326 | 22, 21, 58 |
| `--replay-nodes 2` | 32, 76, 11 | 9.8, 6.0, 5.4 | 276, 453, 450 | 61, 100, 100 |
| `--replay-nodes 2 --client librdkafka` | 584, 224, 54 | 167, 81, 1,453 | 212, 134, 347 | 27, 18, 61 |

## Hardware and commands

The rest of this page was measured on earlier releases.

In `freight`, production p99 beside 3,000 agents is 7 to 9 ms, and up to 13 ms while the host takes CPU time away. The
[baseline](baseline.md), `97618b1`, has 17 to 28 ms. Without agents it is about 4 ms, so the goals for the ratio to the
control are missed, as are those for 60 nodes on one machine and for the fork creation rate. That for CPU is met.

All nodes and the generator share one virtual machine: 32 AMD EPYC vCPUs and one virtual disk. Its host has other tenants, and
[stalls a vCPU](../decisions/thread-model.md#what-the-tail-is) for 20 to 60 ms now and then, which can set the p99 of a short phase. So the
tables list every run. "Stolen" is the CPU time, in seconds, that the host took during a run. Every append is synced on three replicas.
No run on this page had a failed check or a production error.

```sh
cargo build --release && export PATH="$PWD/target/release:$PATH"
ulimit -n "$(ulimit -Hn)"
F="forklog bench --profile freight --data-dir DIRECTORY"
PAIRS="--warmup-s 4 --phase-s 5 --ramp-s 2 --drain-s 0.5 --repeats 3"
ABUSE="--history-mb 1350 --agents 500 --idle-forks 0 $PAIRS"
```

## The disk's limits

`cargo run --release -p forklog-env --example measure_disk -- DIRECTORY --seconds 8 FLAGS` measures the time until two of three WALs
have synced an append, without server code and with evenly paced load. Three runs:

| Load | Flags | p99, ms |
| --- | --- | --- |
| Production on six nodes | `--write-mb-s 40` | 1.0, 1.0, 1.1 |
| Also the agents' reads and writes | `--write-mb-s 160 --read-mb-s 450` | 1.5, 1.7, 1.8 |
| Also 12 busy cores | The same and `--busy-threads 12` | 2.2, 2.1, 2.5 |
| Sixty nodes with agents | `--wals 60 --write-mb-s 160 --read-mb-s 450` | 6.7, 6.5, 6.1 |

With direct I/O, eight `dd` readers get 1.8 GB/s in blocks of 64 KiB and 2.4 GB/s in blocks of 1 MiB. One writer gets about 1.5 GB/s,
and 0.36 GB/s for a few seconds after every 14 to 16 GiB. The device also has [periods of seconds](../decisions/isolation-control.md#what-the-abusive-tail-really-was)
in which single operations take 6 to 11 ms. They delay all replicas at once, and raise a phase's p99 to 12 ms or more.

## Production beside agents

Six nodes, 15 MB/s over 2,000 partitions, 400 groups, 3,000 agents and 30,000 forks:
`$F --history-mb 4000 --warmup-s 6 --phase-s 15 --ramp-s 5 --drain-s 6`, on `feddc2b` alternately with the baseline.
[The next section](#bursts-of-creations-and-drops) has longer runs on a less disturbed host.

| Figure | Goal | Current | Baseline | Result |
| --- | --- | --- | --- | --- |
| Delivery p50, ms | | 3.6, 3.3, 3.9 | 2.8, 3.0, 3.1 | |
| Delivery p99, ms | 10 | 10.6, 8.6, 13.3 | 16.5, 28.3, 18.4 | Missed in two |
| Delivery p99.9, ms | 30 | 17, 14, 19 | 30, 53, 42 | Met |
| Control p99, ms | | 16.7, 4.6, 6.9 | 6.7, 14.2, 7.0 | |
| p99 over the control's | 1.1, or +1 ms | 0.6, 1.9, 1.9 | 2.5, 2.0, 2.6 | Missed |
| Replay, MB/s | 450 | 383, 420, 364 | 458, 426, 414 | Missed |
| Agent tasks done, % | 99 | 95, 100, 39 | 100, 100, 100 | Missed in two |
| Fork of one partition, p50, ms | 1 | 3.8, 3.7, 4.1 | 3.5, 3.7, 3.7 | Missed |
| The same, p99, ms | 5 | 9.9, 8.7, 9.6 | 7.7, 16, 32 | Missed |
| Fork of 2,000 partitions, p99, ms | 10 | 13, 13, 16 | 16, 25, 30 | Missed |
| The same by timestamp, p99, ms | 25 | 9.3, 10, 281 | 9.2, 10, 8.6 | Missed in one |
| Creation to first record, p99, ms | 25 | 86, 31, 539 | 66, 85, 146 | Missed |
| Server cores | | 8.8, 8.8, 8.7 | 7.5, 7.6, 7.4 | |
| Server peak memory, GB | | 1.3, 1.3, 1.4 | 3.6, 3.9, 3.8 | |
| Stolen | | 27, 15, 66 | 1, 3, 21 | |

When the host takes CPU time, nodes slow the agents to protect production. `max_fork_delay_us` sets that trade.

![Delivery p99 over time, with agents starting at 15 s](p99-over-time.svg)

The plot is not of the runs in the table; it was drawn at `59dd549`.

## Bursts of creations and drops

`$F --history-mb 2700 --warmup-s 4 --control-s 10 --phase-s 45 --ramp-s 4 --drain-s 4 --burst-forks 3000 --drop-idle-forks true`, on `d8ea65c`.
The goal is the control's p99 and 1 ms in every 5 s, which the agents' ordinary load already misses.

| Figure | Three runs |
| --- | --- |
| Delivery p99 without agents, ms | 4.1, 4.2, 3.9 |
| Delivery p99 and p99.9 with agents, ms | 8.9, 8.4, 7.1 and 24, 15, 12 |
| p99 of the 5 s with 3,000 creations at once, ms | 8.1, 7.4, 11.4 |
| p99 of the 5 s with 30,000 drops at once, ms | 7.5, 8.1, 7.2 |
| p99 of the median and of the worst 5 s, ms | 7.7, 7.7, 6.8 and 17.7, 12.5, 11.4 |
| Creations and drops complete after, s | 0.6, 0.6, 0.5 and 2.1, 4.0, 2.2 |
| Replay, MB/s | 427, 418, 448 |
| Tasks done within the drain, % | 95, 88, 100 |
| Stolen | 9, 3, 1 |

## TLS and authentication

`$F --history-mb 4000 --warmup-s 4 --control-s 10 --phase-s 15 --ramp-s 5 --drain-s 8`, alternately without and with `--secure`, on `4ada14e`.

| Figure | Plain | `--secure` |
| --- | --- | --- |
| Delivery p50 with agents, ms | 3.0, 3.4, 3.2 | 3.2, 3.2, 3.3 |
| Delivery p99 with agents, ms | 8.2, 24.5, 7.4 | 13.0, 8.5, 7.6 |
| Delivery p99.9 with agents, ms | 30, 43, 11 | 19, 13, 12 |
| Control p99, ms | 19.6, 15.5, 12.9 | 4.1, 4.3, 9.7 |
| Replay, MB/s | 470, 342, 456 | 355, 450, 457 |
| Tasks done, % | 100, 100, 100 | 85, 100, 100 |
| Server cores | 8.9, 8.6, 9.2 | 8.9, 9.7, 10.1 |
| Stolen | 28, 32, 3 | 65, 7, 1 |

In the undisturbed runs, TLS costs about 0.9 cores, a tenth, and 0.1 ms at p50.

## Abusive agents

`$F $ABUSE --behavior NAME --forks-per-minute RATE`: three pairs of 5 s phases in one run. The goal is 1.25 times the control, and
**most behaviours miss it**: the median phase has a p99 of 5 to 11 ms, and 19 ms in `scan`. [The journal](../decisions/isolation-control.md#what-the-abusive-tail-really-was)
has the causes. The code is `d8ea65c`. The last column is one phase of `76248be` with the isolation mechanisms removed: no pacer, 64 reads in flight,
unbounded fork appends, and fork work on the production thread.

| Behaviour, rate | Served | Control p99, ms | p99 with abuse, ms | p50, ms | Stolen | Without isolation: p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-partition`, 3,000 | 398 MB/s | 20, 5.2, 5.0 | 5.7, 6.2, 5.1 | 2.5 | 1 | Not run |
| `scan`, 3,000 | 668 MB/s | 3.8, 5.2, 4.8 | 11, 27, 19 | 2.9 | 2 | 14, 38 |
| `stall`, 3,000 | 50 readers a second | 9.2, 4.0, 3.7 | 4.5, 4.4, 6.6 | 2.2 | 0 | 2.6, 16 |
| `append-flood`, 1,000 | 51 MB/s | 4.3, 4.7, 6.9 | 26, 9.1, 10 | 3.6 | 14 | 219, 1,070 |
| `compressed-fork-points`, 1,000 | 180 a second | 4.4, 3.8, 3.8 | 31, 11, 11 | 2.8 | 1 | 16, 102 |
| `create-storm`, 3,000 | 2,075 a second | 4.0, 5.8, 6.4 | 9.6, 44, 11 | 3.9 | 35 | 5.3, 68 |
| `connection-storm`, 3,000 | 2,502 a second | 5.0, 4.4, 4.3 | 7.8, 9.4, 7.8 | 2.5 | 5 | 14, 105 |
| `backfill`, 500 | 451 MB/s | 4.1, 3.7, 4.1 | 21, 5.4, 5.1 | 2.5 | 0 | 3.1, 14 |

The control's p50 is 2.0 to 2.6 ms.

## Other loads beside production

On `4ada14e`, unless stated.

| Load | Goal | Control p99, ms | p99 with it, ms | Served | Result |
| --- | --- | --- | --- | --- | --- |
| Ten times the agents' demand, three runs on `feddc2b` | 1.25 times; 70% of the idle disk | 4.2, 16.5, 7.8 | 14.6, 6.9, 11.1 | 712, 787 and 562 of 4,500 MB/s; no task finished | Missed; 32 to 45% of the disk |
| The same on the baseline, alternately | | 29.8, 48.8, 7.5 | 22.3, 36.1, 10.8 | 951, 778 and 821 MB/s | |
| 1,000 continuous forks that are read and written | +1 ms | 4.3 | 4.1 | | Met; one run |
| A promotion of 3,000 records each second | +1 ms | 9.4, 3.7, 5.3 | 5.5, 4.4, 5.5 | All 15 | Met |
| HTTP, MCP and console use, on `d8ea65c` | +1 ms; 10 ms | 3.6, 6.1, 3.6 | 7.2, 6.9, 6.8 | 47 tasks a second | The first is missed |
| Ten times the replay while production is idle, one run on `538d818` | The hardware | | | 1,944 MB/s | Met |

```sh
O="$F --history-mb 2700 --idle-forks 0 --forks-per-minute 5000 --warmup-s 3"
$O --phase-s 6 --ramp-s 3 --drain-s 0.5
$F --history-mb 1350 --idle-forks 0 --warmup-s 3 --phase-s 10 --ramp-s 10 --drain-s 3 \
    --behavior continuous-read --agents 1000 --forks-per-minute 20000
$F --history-mb 1350 --idle-forks 0 --warmup-s 4 --phase-s 5 --ramp-s 2 --drain-s 2 --repeats 3 \
    --behavior promotion --agents 30 --forks-per-minute 60
$F --history-mb 1350 --agents 500 --warmup-s 4 --phase-s 5 --ramp-s 2 --drain-s 2 --repeats 3 --behavior interfaces
$O --control-s 3 --phase-s 20 --ramp-s 4 --drain-s 2 --ingest-mb-s 0.001 --record-bytes 10000 --fork-records 1
```

## 60 nodes on one machine

`$F --nodes 60 --history-mb 2000 --idle-forks 3000 --warmup-s 3 --control-s 7 --phase-s 8 --ramp-s 3 --drain-s 3`, on `d8ea65c`.

| Figure | Goal | Three runs | Result |
| --- | --- | --- | --- |
| Delivery p99 with agents, ms | 15, never above 30 | 35.9, 35.9, 15.7 | Missed |
| Control p99, ms | | 19.9, 11.3, 11.0 | |
| Replay, MB/s | 450 | 208, 210, 330 | Missed |
| Tasks done within the 3 s drain, % | 99 | 21, 32, 48 | Missed |
| Server cores | | 17.4, 17.2, 17.8 | |
| Stolen | | 73, 5, 1 | |

Sixty WALs [saturate the one disk](../decisions/thread-model.md#60-processes-on-one-host) before any fork reads.

## Separate machines

[Replay nodes](earlier-replay-nodes.md#measurements) has `freight` with and without replay nodes. At 25 MB/s a node without them, the
goal of 1.1 times is missed on virtual machines whose tunneled network runs on their own cores. These are six runs of the `node` profile
(`1718c4f`) on three 8-core servers, with five generator machines for production and four for agents:

```sh
forklog bench --profile node --history-mb 2000 --control-s 15 --phase-s 25 --warmup-s 3 --ramp-s 5 --drain-s 8 \
    --worker-count 9 --agent-workers 4 --worker-index N ...
```

| Figure | Runs |
| --- | --- |
| Delivery p50 without agents, ms | 13, 14, 23, 21, 23, 20 |
| Delivery p50 with agents, ms | 17, 20, 30, 31, 28, 24 |
| Delivery p99 without agents, ms | 61, 75, 86, 59, 70, 65 |
| Delivery p99 with agents, ms | 55, 72, 204, 167, 190, 107 |
| Replay, of 450 MB/s | 357, 268, 306, 291, 285, 339 |
| Tasks done within the drain, % | 54, 14, 37, 38, 35, 53 |

In each run a server lost 1.3 to 1.8 cores to other tenants. The added delay arises on the servers' links, which send 190 to 310 MB/s each with
agents and then lose packets, which [a node does not measure](../../docs/operations/isolation.md#limits).
[The journal](../decisions/fork-serving.md#where-the-delay-arises) has the measurements. [The soak](earlier-forks-at-scale.md#the-30-minute-soak) has `freight` on such machines.

## Three nodes without agents

`forklog bench --profile cpu --warmup-s 3 --phase-s 6` and `forklog bench --profile ingest --warmup-s 2 --phase-s 8`, on `feddc2b`
alternately with the baseline.

| Figure | Goal | Current | Baseline | Result |
| --- | --- | --- | --- | --- |
| Server cores at 15 MB/s | 3 | 1.06, 1.07, 1.23 | 0.79, 0.93, 0.88 | Met |
| p99 at 300 MB/s, ms | 30 | 21.2, 31.3, 30.6 | 567, 3,045, 683 | Missed in two |
| MB/s for each server core, at 300 MB/s | 100 | 104, 101, 97 | | Missed in one |

Three replicas on one disk reach [its slow period](#the-disks-limits) after about 13 s, so a sustained 300 MB/s is not shown.

![Delivery p99 against ingest, for forklog and Apache Kafka on one 8-core machine](p99-by-ingest.svg)

The plot shows the medians of [the comparison](earlier-comparison.md#highest-ingest).

## Forks on an idle cluster

`forklog bench forks --only width,rate,depth --samples 300`, on `feddc2b` alternately with the baseline.

| Figure | Goal | Current | Baseline |
| --- | --- | --- | --- |
| Creation, one partition, p50, ms | 1 | 1.35, 1.21, 1.33 | 0.97, 1.62, 1.44 |
| The same, p99, ms | 5 | 3.2, 3.1, 3.2 | 3.0, 3.5, 2.9 |
| 2,000 partitions, p99, ms | 10 | 6.2, 5.6, 6.0 | 4.2, 5.4, 4.7 |
| The same by timestamp, ms | 25 | 7.2, 6.3, 6.7 | 4.2, 5.8, 5.5 |
| Read time at depth 64 over depth 1 | 1.05 | 0.96, 1.01, 0.88 | 1.00, 0.98, 1.02 |
| One reader of cached history, MB/s | | 750, 711, 649 | 1,316, 1,254, 901 |

The cause of the slower read [is not established](baseline.md#what-release-01-has-not-won-back).

`forklog bench forks --only rate`, on `68ae800` alternately with release 0.1. The goal [is missed](fork-creation-rate.md).

| Figure | Goal | Current | Release 0.1 |
| --- | --- | --- | --- |
| Pipelined creations a second | 40,000 | 33,833, 35,055, 35,478 | 46,140, 44,099, 49,074 |

## Reruns, keyed appends and queries

Commit `616cc542`, built without LTO, on an otherwise idle machine with 32 cores. Three nodes have `memory_limit_mb=4096`.

```sh
export PYTHONPATH=tests:python
python benchmarks/measure_reruns.py --partitions 2000 --records 2500000 --record-size 4000 --query-repeats 0
python benchmarks/measure_reruns.py --partitions 1 --records 400000
```

Each cell has the range of the medians of HTTP, MCP, Python and the CLI, and then the slowest call. The CLI has no keyed append.

| Partitions | History | Rerun branch with one edit, ms (goal 50) | Append of 3,000 keyed records, ms (goal 200) |
| --- | --- | --- | --- |
| 1 | 1 MB | 12 to 20; 25 | 29 to 32; 63 |
| 1 | 10 GB | 17 to 29; 92 | 15 to 29; 40 |
| 2,000 | 1 MB | 23 to 33; 36 | 43 to 58; 108 |
| 2,000 | 10 GB | 26 to 34; 150 | 37 to 52; 109 |

The query averages one JSON field by another, in records of 110 bytes. Each interface sends it two or three times, starting right after the load.

| Partitions | 400,000 records, s (goal 1) | The same with `memory_limit_mb=1024` | 5 million records, s (goal 5) |
| --- | --- | --- | --- |
| 1 | 0.30 to 0.80; 0.84 | 0.88 to 0.95; **1.44** | 2.8 to 4.4; **6.1** |
| 12 | | | 1.2 to 2.4; 3.5 |
| 2,000 | 0.29 to 0.35; 0.37 | 0.59 to 0.66; 0.69 | 1.1 to 2.1; 3.1 |

Beside queries, **production's p99 misses the goal** of 1.25 times the control. Each row is three pairs of 5 s phases of
`$F --history-mb 1350 --idle-forks 0 $PAIRS --record-content shipment --behavior query FLAGS`.

| `FLAGS` | Control p99, ms | p99 with queries, ms | Ratio of all phases |
| --- | --- | --- | --- |
| `--agents 2` | 6.1, 6.4, 5.5 | 7.2, 20.6, 5.9 | 1.61 |
| `--agents 12` | 7.9, 7.1, 7.0 | 24.4, 6.9, 7.6 | 2.14 |
| The same again | 14.7, 7.1, 6.8 | 10.6, 6.4, 13.2 | 1.36 |
| `--agents 12 --replay-nodes 3` | 12.7, 8.4, 8.0 | 20.9, 10.7, 10.7 | 1.60 |

That command gives a storage node under 100 MB of memory. Without replay nodes, no query then finished within its phase; with them, queries read 68 to 95 MB/s.

## Links

The source, the link and three nodes share one machine and its disk. Records have 1 KB, and the topic has 12 partitions unless stated. Both builds are without LTO.

```sh
export PYTHONPATH=tests   # and KAFKA_HOME=/opt/kafka for a Kafka source
python benchmarks/measure_links.py rate --processes 1 3 1 3 1
python benchmarks/measure_links.py latency --processes 1 1 1 --partitions 12
```

| Figure | Goal | One forklog node, `616cc542`, idle machine | One Kafka 4.3.1 broker, `5108f228`, all cores busy with builds |
| --- | --- | --- | --- |
| First copy of 700 MB in batches of up to 1 MB, one process | 300 MB/s | 357, 486 and 456 MB/s | 343, 349 and 261 MB/s |
| The same, three processes | | 426 and 431 MB/s | 324, 302 and 317 MB/s |
| CPU time of one process for each GB | | 1.1, 1.0 and 1.1 s | 2.0, 1.9 and 2.4 s |
| p99 from the scheduled send to the source until a consumer of the copy has the record, at 5,000 records a second | 100 ms | 7.0, 7.4 and 7.2 ms | 21, 25 and 23 ms |
| The same with 2,000 partitions | 100 ms | 10.0, 10.8 and 10.2 ms | Unknown: a consumer of the broker itself had over 10 s |

All three replicas write to the one disk, which bounds the rate.

## One node at full scale

`forklog bench node-load`, during the work on release 0.4. These runs have `--nodes 60 --warmup-s 2 --phase-s 3 --set memory_limit_mb=512`, and `--generator-threads 8` from 50,000 records a second, on 32 idle AMD EPYC vCPUs.
They held fetch responses for 5 ms at each of these loads. The journal has the [comparisons](../decisions/replication-rounds.md#on-an-idle-host), and [runs with the Java driver](node-load.md).

| Records a second | Data directory | WAL commits on | Delivery p99, ms | CPU a record, µs | Replication thread, % |
| --- | --- | --- | --- | --- | --- |
| 25,000, for 2 s | tmpfs | Links thread | 11, 11 | 122, 122 | 49, 49 |
| 25,000, for 2 s, `production_threads=2` | tmpfs | Replication thread | 11, 11 | 106, 107 | 54, 54 |
| 25,000 | Disk | Replication thread | 41, 17 | 116, 121 | 56, 58 |
| 50,000 | tmpfs | Replication thread | 14, 13, 14 | 85, 85, 87 | 74, 73, 76 |
| 50,000 | Disk | Replication thread | 32 | 87 | 77 |
| 75,000 | tmpfs | Links thread | 22, 20, 24 | 71, 71, 71 | 80, 80, 80 |

At 75,000 records a second on the disk, the nodes must write 1.4 GB/s to that one device, and fall behind. At 500 a second on three nodes and the disk, p99 is 2.1, 2.0 and 2.0 ms.

With zstd, one of its records takes 622 B in a batch of its own, and 143 B in one of 128 (LZ4: 242 B).
