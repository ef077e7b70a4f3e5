# The first comparison with Apache Kafka

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

On the same machines, forklog takes about three times Kafka's ingest rate within a p99 of 30 ms. At 15 MB/s
without agents it has a tenth of Kafka's p99 and uses a third of its CPU. With 3,000 agents on one client machine, both miss by seconds.
forklog syncs every append, and Kafka does not unless stated.
These are small, shared virtual machines, so compare the two systems here and not with [Performance](earlier-performance.md).

## Method

| | |
| --- | --- |
| Versions | forklog `960e3c6`. Kafka 3.8.0 in KRaft mode, built from source, on Java 17. |
| Machines | 8 AMD EPYC vCPUs and one ext4 disk each. Separate machines are about 2 ms apart, through a tunnel that uses their cores. |
| Cluster | Three nodes, three replicas, `acks=all` and idempotent producers. |
| Memory | Each node has a cgroup of 2 GiB, page cache included. forklog has `memory_limit_mb=1800`, and Kafka a 1 GiB heap. |
| Generator | [`forklog bench --bootstrap-server`](../../docs/reference/benchmark.md#the-cluster), or Kafka's Java clients. No run had a failed check. |
| Figures | Latency is from the scheduled send to the consumer. Each figure is the median of three runs, with the worst in parentheses. Cores are those of all three nodes. |

## Highest ingest

The nodes and the generator share one machine, and the systems take turns. Each rate is
`--profile ingest --ingest-mb-s RATE --warmup-s 3 --phase-s 10`. Kafka first runs for 30 to 45 s at 50 MB/s.

| MB/s | forklog p99, ms | Cores | Kafka p99, ms | Cores | Kafka with fsync, p99, ms | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | | | | | 296 (472) | 4.0 |
| 50 | 16 (19) | 1.9 | 22 (27) | 4.3 | 350 (599) | 3.0 |
| 75 | | | 23 (26) | 4.2 | | |
| 100 | 22 (22) | 2.4 | 58 (76) | 4.4 | | |
| 150 | | | 264 (334) | 4.5 | | |
| 200 | 24 (26) | 2.9 | | | | |
| 300 | 27 (34) | 2.9 | | | | |
| 350 | 44 (430) | 3.0 | | | | |

forklog stays under 30 ms at 200 MB/s in every run and at 300 MB/s in two of three. Kafka does at 75 MB/s, and with
fsync at no rate. Kafka and the generator use about 6 of the 8 cores, so Kafka may gain more than forklog from a
larger machine.

## 15 MB/s on separate machines

Each node and the generator have a machine. The three runs use three such sets, with the systems in different orders.

| Load | System | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- | --- |
| Java clients, 200 partitions | forklog | 11 (14) | 23 (28) | 1.9 |
| | Kafka | 64 (66) | 222 (384) | 6.2 |
| | Kafka with fsync | 1,063 (1,146) | 1,925 (13,680) | 4.5 |
| `freight` without agents: 2,000 partitions, 400 groups | forklog | 21 (25) | 78 (80) | 4.1 |
| | Kafka | 290 (318) | 748 (929) | 11.8 |
| | Kafka with fsync, one run | Falls behind | | |
| `cpu`: 2,000 partitions, one producer | forklog | 13 (14) | 26 (34) | 2.0 |
| | Kafka | Falls behind | 43,450 in the only run that ended | 9.4 |
| | Kafka with fsync | Falls behind | | |

A run that falls behind had not delivered its records 40 s after its last phase.

```sh
git show 3f24e86:benchmarks/StockClientLatency.java > StockClientLatency.java
java -cp "$KAFKA_JARS" StockClientLatency.java HOST:PORT 200 15 5 20
forklog bench --bootstrap-server HOST:PORT --profile freight --agents 0 --history-mb 0 --warmup-s 60 --phase-s 15
forklog bench --bootstrap-server HOST:PORT --profile cpu --warmup-s 25 --phase-s 15
forklog bench --bootstrap-server HOST:PORT --profile freight --history-mb 5400 --replay-mb 12 \
    --warmup-s 20 --phase-s 20 --ramp-s 4 --drain-s 10
```

Kafka serves one request of a connection at a time, and both generators keep five in flight. Its latency therefore
includes that queue, and more producers or fewer requests in flight could lower it.

### With cold replay

The last command adds 3,000 agents that ask for 100 MB/s of old records. On Kafka they read the topic and write
nothing. All of them share the generator's one machine and its tunnel with production.

| System | p99 with the agents idle, ms | With replay, ms | Replay, MB/s | Tasks done, of 166 | Production errors |
| --- | --- | --- | --- | --- | --- |
| forklog | 229 (3,787) | 3,500 (3,764) | 48 (40) | 50 (10) | 0 |
| Kafka | 76,415 (81,003) | 66,060 (69,468) | 63 (51) | 133 (119) | Over 100,000 in each run |
| Kafka with fsync | 82,182 (83,624) | 82,510 (85,000) | 83 (42) | 166 (144) | Over 300,000 in each run |

Neither system is usable in this setup. Kafka falls behind before the replay starts, with the shorter warm-up and
the agents' connections. forklog delivers every record, but with pauses of seconds whose cause is not known.
The runs with fsync followed an interrupted `cpu` run, whose topic may have remained.

## Kafka's settings

| | One machine, with and without fsync | Separate machines | The same with fsync |
| --- | --- | --- | --- |
| `num.replica.fetchers` | 1 | 8 | 16 |
| `num.network.threads` | 2 | 8 | 8 |
| `num.io.threads` | 3 | 8 | 32 |
| `replica.fetch.min.bytes`, `replica.fetch.wait.max.ms` | 262144, 2 | Default | Default |
| Garbage collector | Parallel, 2 threads | G1, 20 ms pauses | G1, 20 ms pauses |

All have `min.insync.replicas=2`, socket buffers of `-1` (the kernel sizes them),
`max.incremental.fetch.session.cache.slots=10000`, no log cleaner, and transparent huge pages for the heap. Fsync is
`log.flush.interval.messages=1`.

These were the best of six configurations on one machine and of six on separate ones, without fsync, by one run each. The others
had 1 to 16 fetchers, 2 to 16 network threads, a 512 MiB heap, earlier writeback, or the other collector. Kafka's default
thread counts gave a p99 of 170 ms at 50 MB/s, after a shorter warm-up. `cpu` was not tuned separately.
