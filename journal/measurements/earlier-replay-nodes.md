# Earlier figures of replay nodes

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

## Measurements

Six storage nodes and three replay nodes, each on a virtual machine of 6 vCPUs, with four more such machines for production's clients and four for agents.
The code is `6ca2194` with `1be2360` to `af420e6`, built before a rebase. The history is 10.8 GB; `memory_limit_mb` is 512 on storage nodes and 1000 on
replay nodes. No run had a failed check or a production error. [The journal](replay-measurements.md) has every run.

A tunnel on the machines' own cores carries their traffic. A bare round trip between storage nodes takes 3 to 5 ms at p50 and 11 to 18 ms at p99, and bare TCP
from the three replay machines carries 907 to 1,068 MB/s. Processors differ between machines, and other tenants take CPU time at random, which can
double or halve a p99. So **the p50 ratio is the more reliable figure**. "Stolen" is the cores that the worst storage machine lost.

```sh
PAIRS="--warmup-s 3 --control-s 7 --ramp-s 3 --phase-s 9 --drain-s 6 --repeats 4"
LONG="--warmup-s 3 --control-s 12 --ramp-s 20 --phase-s 30 --drain-s 15 --idle-forks 0"
ABUSE="--warmup-s 2 --ramp-s 2 --phase-s 6 --drain-s 2 --repeats 3 --agents 500 --idle-forks 0"
forklog bench --profile freight --bootstrap-server storage-1:9092 --agent-bootstrap-server replay-1:9092 \
    --worker-count 8 --agent-workers 4 --worker-index N --start-at 2030-01-31T08:00:00Z ...
```

A ratio is production's delivery latency with agents over that without. A list has one value for each run, each on other machines.

### Production beside agents

`$PAIRS`, with a warm cache; the last three rows have three pairs, and the third has phases of 5 and 6 s and no idle forks.
The drain is 4 s with 30 records. The goals are a ratio of 1.1, or 1.03 with 30 records, and 99% of the tasks at 450 MB/s.

| Load | p99 without agents, ms | p99 with, ms | p99 ratio | p50 ratio | Replay, MB/s | Tasks done, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 26, 39, 21 | 27, 45, 24 | 1.04, 1.17, 1.16 | 1.04, 1.23, 1.05 | 445 to 451 | 100 | 0.2 to 0.7 |
| `--fork-records 30`, the full-scale share of appends | 36, 47, 19 | 37, 45, 21 | 1.01, 0.95, 1.13 | 1.02, 0.96, 1.05 | 444 to 451 | 100 | 0.7 to 1.2 |
| `--history-batch-kb 1` | 32, 28, 43 | 36, 28, 40 | 1.11, 1.00, 0.94 | 1.02, 1.13, 1.06 | 433 to 437 | 100 | 0.6 to 0.8 |
| `--client librdkafka --producers 32` | 54, 59, 107 | 53, 62, 105 | 0.98, 1.05, 0.99 | 1.07, 1.04, 1.14 | 400 to 442 | 85 to 99 | 0.5 to 0.8 |
| `--client librdkafka`, with 8 producers | 172, 220, 154 | 269, 397, 183 | 1.56, 1.81, 1.18 | 1.17, 1.31, 1.13 | 403 to 440 | 92 to 100 | 0.4 to 1.2 |

- The ratio is near the goal, and misses it in some runs. What remains is mostly the agents' appends, which `freight` makes 1.7 times production's bytes.
- p99 often exceeds the limit of 30 ms on these machines, also without agents, and always with librdkafka. librdkafka sends one partition in a request and five
  requests to a broker, so few producers multiply any added latency. Its tasks are also slower, so some miss the drain of 8 s.

| Latency in `freight`, p50 and p99, ms | Built-in client | librdkafka | Goal |
| --- | --- | --- | --- |
| Creating a fork of one partition | 15 to 19, and 34 to 42 | 27 to 38, and 79 to 220 | 1.25 times the next row, and 35 |
| Its four bare round trips and one sync, p50 | 11 to 16 | | |
| Creation to first record | 38 to 43, and 88 to 113 | 108 to 148, and 272 to 814, with a new consumer | p99 of 75 |

### Cache states

What all storage nodes together spend on agents. The goal for a warm cache is 1.2 sends of each appended byte. "Cold" is the first 30 s after all replay nodes were erased.
"A quarter" is `$LONG` with `disk_limit_mb=850`. The [object store](../../docs/operations/object-store.md) is MinIO on one machine, with 30 ms added. Those four rows have four runs each, on two sets of machines.

| Cache | Sent, MB/s | Sends of an appended byte | Requests a second | Added cores | Hit rate, % | Replay, MB/s | p50 ratio | p99 ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Warm | 37 | 1.0 | 2,300 to 2,400 | 1.0 to 1.3 | 96 | 445 to 451 | 1.04 to 1.23 | 1.04 to 1.17 |
| Warm, `--fork-records 30` | 15 | 1.0 | 1,100 | 0.4 | 100 | 444 to 451 | 0.96 to 1.05 | 0.95 to 1.13 |
| Cold | 246 to 302 | 7.5 to 8.7 | 2,900 to 3,200 | 1.4 to 1.5 | 35 to 56 | 348 to 427 | 1.14 to 1.17 | 0.88 to 1.23 |
| A quarter | 227 to 304 | 7.9 to 9.6 | 2,500 to 3,100 | 1.5 to 2.4 | 7 to 21 | 270 to 351 | 1.17 to 1.33 | 1.03 to 2.20 |
| Cold, with an object store | 25 to 36 | 1.0 | 1,600 to 2,700 | 1.1 to 1.5 | 19 to 67 | 248 to 427 | 1.08 to 1.27 | 0.69 to 2.44 |
| A quarter, with an object store | 29 to 33 | 1.2 | 1,900 to 2,100 | 1.0 to 1.2 | 3 to 16 | 205 to 273 | 1.03 to 1.25 | 0.68 to 2.45 |

Storage nodes pace cache misses, so a small cache costs agents their rate: up to 60% of the tasks were refused. An erased node also prefetches during
the control phase, which lowers the ratios and the added cores of "cold".

### Overload

`$LONG`, with `--forks-per-minute` as a multiple of 500; the first row is `freight` above. "Plain" is nine storage nodes on the same machines. The goals are a ratio of 1.15,
and 90% of the best rate at ten times the demand.

| Demand | Tasks finished a second | p50 ratio | p99 ratio | Plain: tasks a second | p50 ratio | p99 ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8.1, 8.3, 8.1 | 1.04 to 1.23 | 1.04 to 1.17 | 7.9, 7.5, 8.2 | 1.13 to 1.19 | 1.05 to 1.34 |
| 2 | 14.3, 15.5, 14.4 | 1.08 to 1.36 | 0.31 to 1.22 | 12.8, 12.9, 10.1 | 1.23 to 1.41 | 0.94 to 2.89 |
| 3 | 14.6, 11.6, 14.9 | 1.19 to 1.38 | 1.25 to 2.26 | 12.7, 9.4 | 1.39 to 1.54 | 1.07 to 1.86 |
| 10 | 16.4, 10.3, 16.9 | 0.93 to 1.65 | 1.01 to 1.98 | 15.9, 11.1, 16.6 | 1.22 to 1.45 | 1.29 to 1.93 |
| 10, `--fork-records 30` | 18.7, 20.2, 17.2 | 1.00 to 1.14 | 1.16 to 1.72 | 19.8, 18.3, 21.8 | 1.10 to 1.41 | 0.82 to 1.19 |

The surplus is [refused](../../docs/operations/isolation.md#overload), and the rate holds in two of three runs. The goal for the ratio is missed, mostly because storage nodes then
replicate up to 55 MB/s of the agents' appends. At ten times the demand an admitted task takes 15 to 27 s at p50 instead of 1.6 s, and a creation 60 to 73 ms.

### Abusive agents

`$ABUSE --behavior NAME`, at 3,000 forks a minute; 1,000 for `append-flood` and `compressed-fork-points`, and 500 for `backfill` and `interfaces`. The goal is 1.15.

| Behaviour | Served | p50 ratio | p99 ratio | Added storage cores |
| --- | --- | --- | --- | --- |
| `hot-partition` | 707 to 937 MB/s | 1.08, 1.05, 1.06 | 1.07, 0.94, 1.39 | 0.6 to 0.8 |
| `scan` | 722 to 927 MB/s | 1.02, 1.06, 1.00 | 1.19, 1.11, 1.14 | 0.4 to 0.6 |
| `backfill` | 442 to 451 MB/s | 1.06, 1.06, 1.06 | 1.28, 1.04, 1.03 | 0.1 to 0.2 |
| `stall` | 50 readers a second | 0.99, 1.08, 0.97 | 0.96, 1.12, 1.44 | 0.3 to 0.5 |
| `compressed-fork-points` | 339 to 394 a second | 1.04, 1.07, 1.04 | 1.07, 1.24, 1.09 | 0.8 |
| `connection-storm` | 3,823 to 5,172 a second | 1.06, 1.13, 1.07 | 1.08, 1.16, 0.86 | 0.2 to 0.4 |
| `interfaces` | 23 to 26 a second | 1.04, 1.07, 1.01 | 1.06, 1.05, 0.93 | 0.9 to 1.1 |
| `append-flood` | 76 to 89 MB/s | 1.26, 1.22, 1.20 | 1.26, 1.25, 1.33 | 1.4 to 1.6 |
| `create-storm` | 584 to 1,310 a second | 1.21, 1.17, 1.24 | 1.21, 1.11, 1.34 | 1.3 to 2.4 |
| `group-flood` | Refused by the quota | 1.10, 1.19, 1.19 | 1.14, 1.25, 1.13 | 2.9 to 3.9 |
| `commit-loop` | Refused by the quota | 1.14, 1.12, 1.31 | 1.18, 1.06, 1.01 | 2.5 to 2.7 |

The last four reach the storage nodes, and miss the goal. With [`max_fork_delay_us=400`](../../docs/operations/isolation.md#how-much-fork-work-runs), the p50 ratio of `create-storm` is 1.15, 1.12, 1.17,
and that of `append-flood` 1.15, 1.07; `freight` then finishes 92 to 100% of its tasks.

## Without replay nodes

Nine storage nodes without replay nodes, 12 minutes later on the machines of the [first table](#production-beside-agents):

| Load | p99 without agents, ms | p99 with, ms | p99 ratio | p50 ratio | Replay, MB/s | Tasks done, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 24, 28, 23 | 33, 34, 24 | 1.34, 1.22, 1.05 | 1.16, 1.19, 1.13 | 437 to 451 | 98 to 100 | 0.6 to 0.9 |
| `--fork-records 30` | 20, 24, 157 | 25, 25, 146 | 1.28, 1.06, 0.93 | 1.17, 1.12, 1.07 | 402 to 454 | 87 to 100 | 0.5 to 3.1 |
| `--client librdkafka --producers 32` | 62, 187, 293 | 62, 207, 298 | 0.99, 1.11, 1.01 | 1.16, 1.11, 1.03 | 389 to 424 | 87 to 97 | 0.5 to 3.2 |

Both layouts serve about the same load at about the same p99. With replay nodes, agents that mostly read barely move production's p50, and the storage nodes
send 15 to 37 MB/s for them instead of 414 to 428.

## One node

```sh
PYTHONPATH=tests .venv/bin/python benchmarks/measure_replay.py --set fork_threads=4 --seconds 1.5
```

Sixteen readers fetch 1 GB of one-record batches from a replay node's disk, over loopback, without TLS. The host had 32 cores and a load of 30 to 170 from other work,
and the build had no LTO. Each value is one run. The records are the benchmark's shipment JSON of about 1,000 bytes.

| Further flags | Bytes a record on the wire | Million records a second and core | In the first pass, which fills the cache |
| --- | --- | --- | --- |
| None | 1,006 | 1.53, 1.37, 1.51 | 0.33, 0.36, 0.33 |
| `--compression zstd` | 149 | 3.98, 4.44, 4.21 | 0.24, 0.24, 0.26 |
| `--compression zstd --content text --store-delay-ms 0` | 391 | 1.9 | 0.14 |
| `--replay-nodes 0`: a storage node | 1,065 | 0.83 | |

- The first two rows reach their goals of 1.5 and 4 in two runs of three. The first reaches 78 to 82% of the rate of direct reads into huge pages; the goal is 90%.
- One kcat reader gets 678, 604 and 708 MB/s of records with `--compression zstd`.
- The object store holds a JSON record in 150 bytes, and a text record in 408, whatever `compression.type` is.
- A miss costs 4 to 18 times the CPU of a hit. On that host, two replay nodes with cold caches, or with a quarter of the history, served all of `freight`'s tasks
  from a `file://` store, beside six storage nodes of 450 MiB. Each is one run. Three storage nodes [exhausted 256 MiB each](../decisions/cache-admission.md#results), and 17 to 36% of the tasks finished.
