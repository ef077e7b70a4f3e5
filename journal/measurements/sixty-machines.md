# The full load on sixty machines

**Question.** What are production's p99, the share of agent tasks done and the replay rate at 1.5 GB/s on 60 storage nodes, with replay nodes and an object store?
What happens at that peak when a machine is slow, a machine goes silent, or a zone is lost, and do recorders find a violation? If p99 is above 30 ms, which ingest meets it, and what does the relay get?
One host cannot tell: it has neither the cores nor the network. A rehearsal on 13 machines comes first, to find the defects of the plan at a tenth of the cost.

**Answer.** The whole system ran, and took 1.5 GB/s with 30,000 forks. No check failed. The goal of 30 ms was missed at every rate, by the relay too.
At 1.5 GB/s p99 is in seconds, since the machines' network is saturated there. These machines cannot show whether the goal is met on dedicated ones.

## Method

`benchmarks/machines/sixty.ini`, with a new cluster for each run. The servers are `5a2ff650` unless a row says otherwise.

- **Machines.** 60 storage nodes in three racks, 8 replay nodes, 8 for MinIO, 50 production generators, 8 for agents and one `forklog verify` recorder. Each is a shared virtual machine of 6 vCPUs,
  with its data on the root disk. A user-space tunnel with two busy threads carries all traffic. An idle round trip takes 2.2 ms, within and between zones.
- **Selection.** There were 150 machines. Before each run, `rank_hosts` measured their stolen time for 3 s. The best 50 generated production, the next 60 were the storage nodes, and the worst 15 stayed idle.
  The recorder's machine was fixed, and lost 3.6 to 3.9 cores. No machine was left out after a run had started.
- **Latency** is from the scheduled send to the consumer's receipt, over all generators. Only deliveries whose producer and consumer share a machine are timed, which is one in 50. All are checked.
- **Phases** last 20 s in the runs with agents, and 10 s in the others. A task is done if it ends within 15 s of the phase's end. The phase without agents always came first.

| Deviation from the full load | Here | Full |
| --- | --- | --- |
| Zipf exponent | 0.5 | 0.9, with which one leader would send 400 MB/s for one key |
| Replay of a task | 100 to 400 MB | 5,400 MB |
| Replay in all, requested | 0.8 to 3.3 GB/s | 45 GB/s |
| History | 8 or 20 GB, which the replay nodes had read once | 130 TB a day |
| Settings | `memory_limit_mb=3072`, `local_retention_ms=20000`, `rebuild_timeout_ms=30000`; replay nodes with 1,536 MB and 7 GB of cache | Defaults |
| The relay | Uniform partitions, 1,000-byte records, 174 producers on 58 machines, no replay nodes or store | |

The counts are the full ones: 2,000 partitions, 400 groups, 160 producers, 3,000 agents, 27,000 idle forks, 500 forks a minute, and one record in each batch of the history.

## With agents

Times are in ms. Each row is one run.

| Client; ingest, MB/s; replay of a task | p50 without; with agents | p99 without; with | p99 of the median generator, without | Replay, MB/s, of that requested | Tasks done |
| --- | --- | --- | --- | --- | --- |
| Built-in; 1,500; 200 MB | 116; 118 | 4,151; 11,583 | 1,763 | 1,470 of 1,667 | 77% |
| Built-in; 1,500; 400 MB with `compression.type=zstd` | 104; 118 | 5,546; 24,969 | 903 | 3,095 of 3,333, as 409 on the wire | 84% |
| librdkafka, also for the agents; 200; 100 MB | 19; 19 | 152; 228 | 91 | 810 of 833 | 87% |

- No fork was refused, and no send failed. Every task that was not done was still running at the deadline.
- **The ratios of p99 do not measure isolation.** At 1.5 GB/s a few consumers fell further behind in every 5 s, also before the agents started: 2.7, 4.8, 8.3 and 11.6 s in the second run.
  The p99 of acknowledgements was 1,924 and 1,422 ms in the first run, and 886 and 1,842 in the second.
- **The machines carry about 1.5 GB/s of uncompressed replay.** The median replay node sent 175 MB/s and received 101. With zstd it sent 51 MB/s for twice the records, at a hit rate of 85% against 94%.
  The limit of that run is not established: the replay nodes had 2.1 busy and 1.6 stolen cores.
- Creating a fork of one partition took 92 ms at the median and 273 at p99 in the first run, and a fork of all partitions 625 and 3,047.

## Production alone

| Ingest, MB/s | forklog's p50; p99 | The relay's p50; p99 | Round trip of the median server, p50; p99 | Stolen cores: median server; worst; worst generator |
| --- | --- | --- | --- | --- |
| 15 | 8.1; 130 | 9.6; 42 | 2.7; 18 | 0.8; 3.2; 1.0 |
| 200 | 18; 110 | 22; 122 | 5.9; 32 | 1.0; 3.2; 2.9 |
| 200, Java 4.3.1 | 25; 203 | | 5.7; 39 | 1.1; 3.2; 2.4 |
| 750 | 53; 460 | 49; 300 | 12; 47 | 0.8; 3.4; 3.6 |
| 1,500 | 122; 4,014 | 107; 2,180 | 17; 79 | 0.9; 3.2; 3.5 |
| 1,500, `balancing_enabled=false` | 122; 5,407 | | 21; 91 | 1.1; 3.3; 2.5 |

The round trips and stolen cores are those of forklog's runs. At 1.5 GB/s the relay had not delivered 1.6% of its records when it stopped, 2 s after the last send. Its p99 there is too low.

**No rate met 30 ms.** A delivery needs two round trips, and at 15 MB/s one alone had a p99 of 18 ms.

## The bottleneck

It is the machines' tunnel and their stolen time, on servers and generators alike.

- At 1.5 GB/s the median server had 3.2 busy cores of 6. The tunnel and its kernel workers took 1.5, the two production threads 0.8, replication 0.5 and background work 0.4. It sent 180 MB/s in 180,000 segments a second.
- A profile of one server was flat. The largest symbol in user space was `memmove`, with 4% of the samples.
- A TCP handshake, in which forklog has no part, took 17 ms at the median, against 2.2 ms seconds after the load had ended. A WAL sync took 3 ms.
- The servers set the median, and the relay has the same. Each run also had a generator that lost 2.5 to 3.5 cores, and whose round trips took up to 80 ms at the median.
  In the runs with agents, one or two generators had a p99 of 16 to 37 s. The generators' own scheduling delay had a p99 of 8 to 39 ms without agents.
- [An earlier run](earlier-scale.md) had a p50 of 42 ms at 1.5 GB/s. It had 50 producers, no replay nodes or store, and other machines, so the two do not compare releases.
- Ranking the machines helps little. The stolen time moves within a minute, and the median machine lost 0.4 to 0.5 cores in the ranking itself.

## Failures at peak

One run at 1.5 GB/s with agents. The machines' network was already saturated before the first fault. Times count from the warm-up.

| Time, s | Fault | Slowest p99 of 5 s, s | Seen |
| --- | --- | --- | --- |
| 10-35 | None; agents from 20 s | 10 | One node leads 24 shards |
| 35-55 | 100 ms of delay on what node 5 sends | 17 | The status named it at the first look, after 9 s. It kept 8 or 9 leaderships for about 20 s, beside other slow nodes. |
| 65-105 | Node 10 is cut off silently | 23, and 53 from 80 s | `down` after 5 s |
| 90-105 | All 20 nodes of its zone are cut off silently | 58 | 475 of 480 shards had a leader after 3 s |
| 105-140 | All return | 77 | The survivors and the returned nodes send up to 495 MB/s |

- **Nothing was lost or wrong.** The generators checked 1.04 billion records, and the recorder 443,000 records of 3,375 logs.
- **Availability was bad.** The cluster did not recover while the load lasted. 4.2 million sends failed, of about 230 million, with `NOT_ENOUGH_REPLICAS` or a timeout. The longest append gap was 88 s, and the recorder's 70 s.
  The slowest delivery took 112 s. 43% of the tasks were done, and 43% were refused because of a replay node's backlog.
- The goals assume links at 60% of their capacity. Here there was no spare capacity for the lost zone's share or for catch-up. Why single shards took no append for over a minute is not traced.
- 80 s after the load had ended, six shards still lacked a replica in sync. The upload lag peaked at 199 s.

## Defects that only this size showed

| Defect | Evidence | State |
| --- | --- | --- |
| The set of slow nodes never settles | 5 to 27 leaderships moved each second, and none with `balancing_enabled=false`. At 1.5 GB/s that refused 9,500 appends a second. | [Changed](../decisions/slow-nodes.md) in `7eec7cfb` |
| A node gets all leaderships of its peers | It led 24 shards against a mean of 8, and sent 360 MB/s. | The same commit |
| The benchmark's history took minutes | A producer has five batches of a partition in flight, which gave about 0.7 MB/s for each. 5 GB were not written after 250 s. | The preload is pipelined: 20 GB take about 30 s, and the whole set-up 60 to 70 s. |

**`7eec7cfb` is not measured at this size.** All runs predate it, and none was repeated on the release's code.

Uploads start when a chunk is 20 s old, and at 1.5 GB/s their lag then kept rising, to 88 and 95 s in the two steady runs. At 200 MB/s it stayed at 20 to 27 s.
MinIO took 420 MB/s of compressed objects, while its machines lost 1.2 to 1.7 cores. Whether it or the moving leaderships held single shards back is not separated.

## The rehearsal

Six storage nodes, one replay node, two for MinIO, three generators and a recorder ran every role, and a delay and two partitions. No check failed.

- One generator lost 4.1 of its 6 cores for minutes, and had a p99 of 64 s beside the other's 40 ms. That led to `rank_hosts`.
- **Wrong guess: that a busy loop finds such machines.** One that lost 2.4 cores under the load lost 0.05 in the loop. A load that sleeps every 0.1 ms showed 0.7.
- The launcher averaged only the first phase, which explained neither the agents' phase nor a fault. It now samples every 5 s.
