# The first runs on 60 machines and 200 nodes

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

Sixty machines take 1.5 GB/s with a fan-out of 4 and 30,000 forks. On their tunnelled network the latency goals are
missed: p99 is 130 to 200 ms, not 15 ms, and a bare round trip under that load takes 13 to 22 ms. Each figure is
one run.

## Machines

Virtual machines with 6 AMD EPYC vCPUs, whose speed differs by a factor of 2 or more: 60 servers in three zones,
50 generators, and one for the history check. The code is that of `5e6b7ed`; the runs with 6, 20 and 200 nodes are of
`d6abad2`. Both were built before a rebase. A user-space tunnel carries all traffic:

| Measured on six such machines of 8 vCPUs, all sending | Limit |
| --- | --- |
| Bulk TCP, each way at once | 240 to 400 MB/s a machine |
| Round trip of 1 KB when idle, p50 and p99 | 2 and 5 ms |
| The same with 20,000 and 30,000 round trips a second from each | 2.8 and 8 ms; 7 and 25 ms |

```sh
forklog server ... --set memory_limit_mb=3072 --set production_threads=2 --set rebuild_timeout_ms=10000
forklog bench --profile full --producers 50 --zipf-exponent 0.5 --retention-ms 30000 \
    --history-mb 10000 --replay-mb 50 --worker-count 50 --worker-index N ...
```

That differs from [the profile](../../docs/reference/benchmark.md#profiles) in its 160 producers, its history and replay, and its exponent of 0.9,
with which the busiest key alone would exceed a machine's network.

One generator lost half of its CPU to other tenants. Its groups fell more than the retention of 30 s behind, so its
delivery checks failed with `OFFSET_OUT_OF_RANGE`. Rows marked * leave out its 2% of the records, but not its load.

## Sixty machines

2,000 partitions, 400 groups, 3,000 agents, 30,000 forks and 500 forks a minute.

| Run | Ingest, MB/s | p50, ms | p99 without agents | p99 with | Replay, MB/s | Tasks done |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms more between zones * | 1,500 | 42 | 135 | 131 | 446 | 100% |
| The same with all generators | 1,500 | 43 | 1,637 | 1,646 | 447 | 98% |
| 2,500 MB/s of replay requested, exponent 0.7 | 1,500 | 46 | 178 | 204 | 1,621 | 24% |
| Low rate, with a node killed in the agents' phase * | 100 | 8.7 | 32 | 39 | 406 | 100% |

At 1.5 GB/s the median server sends 138 MB/s, and uses 1.3 cores; its tunnel uses 1.8. A WAL sync takes 0.5 ms.
In the third run the groups of one partition, of about 5 MB/s, fell behind retention, and two checks failed.
A consumer gets at most `max.partition.fetch.bytes` (1 MiB) of a partition in each round trip. In a model, that loses to 5 MB/s
from a round trip of 150 ms. [Whether it was the cause here is not established](cluster-scale.md#a-consumer-that-fell-behind).

| Nodes | Acknowledged of 25 MB/s a node | p99, ms | Acknowledged of 50 MB/s a node | p99, ms |
| --- | --- | --- | --- | --- |
| 6 | 150 | 59 | 302 | 10,232 |
| 20 | 501 | 121 | 1,007 | 5,968 |
| 60 | 1,501 | 122 | 2,971 of 2,940 * | 11,190 |

Ingest is linear in the nodes at both rates, against a goal of 90%. At 50 MB/s a node must send 300 MB/s, the
network's limit, and consumers fall behind. So the highest rate that was held is 1.5 GB/s. These runs have no agents,
and those with 6 and 20 nodes have an exponent of 0.7.

## Failures at peak

One run at 1.5 GB/s with agents, each failure after the recovery from the last. It has `--wide-share 0`, since forks of
all partitions would pin more than the disks hold. The slowest delivery bounds the append gap.

| Failure * | Slowest delivery, s | p99 of each 5 s afterwards, ms | Three replicas again, s |
| --- | --- | --- | --- |
| None | 0.5 to 0.8 | 151 to 178 | |
| The busiest node is killed | 1.6 | 161 to 250 | 36 |
| The controller's leader is paused for good | 2.1 | 173 to 212 | 39 |
| A zone is killed, and restarts after 10 s | 6.7, then 10.8 | 1,438 to 6,099 for 25 s | 42 after the restart |

- Three `forklog verify` recorders beside the load checked 1.6 million records, and found no violation. The 49
  generators checked 1.3 billion, with no failed check and no production error.
- Every shard had a leader at the next poll, within 2 s of each failure.
- The longest append gap of the run was 6.4 s, against a goal of 1.5 s. Without a zone, the other nodes need more
  than their network carries. At 22 MB/s a node on 45 nodes, without agents, the gap was 1.1 s for the loss of a zone and
  1.5 s for its return.
- During a rebuild, single deliveries took up to 3.0 s. The goal of a p99 under 30 ms is missed, as it is without a failure.
- At 100 MB/s, killing the busiest node gave an append gap of 0.8 s, and a p99 of 42 to 51 ms during the rebuild.

### A zone's return on full links

Those runs predate the [limits on catch-up](../../docs/operations/membership.md#catching-up), which were measured only on one host: nine nodes in network
namespaces, each limited by `tc` to 30 MB/s. A node sends 20 MB/s, and about 25 without a zone. The zone restarts after 10 s.

```sh
forklog bench --profile ingest --partitions 288 --ingest-mb-s 27 --fan-out 4 --producers 4 \
    --partitions-per-group 72 --retention-ms 30000 --phase-s 60 ...
```

| Run | Longest append gap, s | Slowest delivery, s | All replicas in sync, s after the restart |
| --- | --- | --- | --- |
| 1 | 0.9 | 3.6 | 14.3 |
| 2 | 2.2 | 5.7 | 18.0 |
| 3 | 1.1 | 4.3 | 17.4 |

These are runs of a release build without LTO on 14 vCPUs, with data in memory. Their elections spread the leaderships evenly.
Give each link room for twice its usual load.

## Two hundred nodes

Twenty processes on each of ten machines of 8 vCPUs, with 1,600 shards. CPU and memory are those of one machine's processes.

| State | A node, cores | The controller's leader, cores | Its memory, MB |
| --- | --- | --- | --- |
| Idle | 0.04 to 0.05 | 0.07 | 45 |
| 20,000 partitions at 1 MB/s | 0.06 | 0.11 to 0.21 | 87 |
| Also retention, 1,000 forks and 500 more a minute | 0.07 | 0.44 | 93 |

| Figure | Measured |
| --- | --- |
| Start until a node is ready | 5 to 9 s |
| File descriptors of a node; size of the cluster map | 494; 27 KB |
| Creating a topic of 20,000 partitions; `forklog cluster status` | 0.31 s; 0.06 s |
| A fork of all 20,000 partitions, p50 and p99 | 90 and 251 ms |
| After a kill of the controller's leader: new leaders of its shards; of the controller | 0.49 s; 0.58 s |

An idle node of 60 costs the same 0.045 cores. Sixty processes on one 32-vCPU machine with a load average of 164 had no
election in 40 s of traffic. [The journal](cluster-scale.md#what-limits-the-design-next) says what limits the design next.
