# Twelve machines with stock clients

**Question.** Few peers, rounds, partition blocks, fetch coalescing and broker aliases have no valid figure on separate machines.
What is p99 there now, against release 0.3 and the relay, and what sets it? One host cannot tell, since its packets cost neither a round trip nor a tunnel's CPU time.

**Method.** `benchmarks/machines/twelve.ini` with phases of 10 s, on 12 servers and 10 generators of 6 vCPUs. All runs are of `a58cf198`, without LTO, unless they name another.
Every record was checked, and no check failed. The *round trip* is a TCP handshake under that load, on the median server.

## The first set of machines

The worst server lost 1.0 to 3.3 cores to other tenants, and a different one in most runs. So only p50 and large differences count.

| Built-in client, 25 MB/s a node, 32 producers | p50, ms | p99, ms | Round trip, p50; p99, ms |
| --- | --- | --- | --- |
| Defaults | 27, 20, 25, 20 | 113, 98, 91, 80 | 3.7-5.2; 13-20 |
| Release 0.3 | 29 | 159 | 6.7; 26 |
| Coalesced relay, development build | 18 | 119 | 4.8; 25 |
| CUBIC instead of BBR | 30 | 2,271, from one generator that lost 3.8 cores | 4.7; 28 |
| No fetch coalescing | 27, 21 | 171, 97 | 4.5; 17-28 |
| A fetch interval of 10 ms | 29 | 173 | 5.3; 26 |
| At most one write of produce responses in 4 ms | 24, 20 | 173, 93 | 3.5-5.0; 14-21 |
| 160 producers; the same with one write in 8 ms | 34; 43 | 608; 573 | 6.0; 19 and 8.6; 34 |

- **The network sets the latency.** A delivery needs two round trips, and one alone had a p99 of 13 to 28 ms. No thread of a server was over 75% busy.
- **Wrong guess: BBR's window.** On the server with the slowest appends, every sampled connection was limited by the application, with at most 6 of 14 to 39 packets in flight.
- **Holding produce responses gained nothing.** The generators received 5 to 10% fewer segments, and the servers' CPU time did not change. It was not kept.

| librdkafka | IDs a node | p50, ms | p99, ms | Generator's own delay, p99, ms | Generator's busy cores |
| --- | --- | --- | --- | --- | --- |
| 10 MB/s a node, 32 producers | 8 | 17, 22 | 56, 96 | 13, 8 | 3.1, 3.0 |
| | 1 | 19 | 190 | 8 | 2.8 |
| 25 MB/s a node, 160 producers | 8 | 5,542 | 19,333 | 19,300 | 4.5 |
| | 1 | 66 | 1,007 | 691 | 4.1 |

In the last two rows one thread sent for 16 producers, and fell behind. [That was traced on one host](librdkafka-latency.md#one-sender-for-many-producers).

## The second set of machines

**Question.** What are the figures after merged entries, four aliases and a sender thread for each producer, and does a power loss of all servers lose anything?
The librdkafka clients of 25 MB/s a node need about 85 cores, so there are 20 generators.

[Performance](earlier-performance.md#twelve-machines) has the three alternating rounds. They had four aliases; the runs with one ID came afterwards, and led to [turning aliases off](../decisions/broker-aliases.md#off-by-default).
In those rounds no server lost more than 0.2 cores. Before them, one generator that kept losing up to 3.4 cores was replaced. Others then did the same.

These earlier runs of the built-in client at 25 MB/s a node are not in that table:

| Variant | p50, ms | p99, ms | Most stolen cores: server; generator |
| --- | --- | --- | --- |
| Defaults | 21, 18, 18 | 271, 737, 339 | 1.1, 1.4, 0.1; 0.4, 3.4, 2.4 |
| `balancing_enabled=false` | 18, 18 | 164, 50 | 1.7, 0.0; 3.0, 1.0 |
| One production thread instead of two | 18 | 110 | 1.4; 1.7 |
| Release 0.3 | 34, 30 | 99, 225 | 0.6, 0.1; 0.5, 3.1 |
| Coalesced relay | 23, 21 | 59, 55 | 1.3, 0.1; 1.1, 1.1 |

- **Fewer messages halved the round trip,** from 9 to 4.3 ms at the median, and p50 with it. forklog's p50 is now below the relay's.
- **The tail is in single fetch connections.** Most generators had a p99 of 25 to 40 ms, and a few had hundreds, while acknowledgements stayed at 40 to 110. With partition blocks, a consumer gets 15 MB/s through one connection.
  The sampled ones with a backlog had round trips of 27 to 41 ms and receive windows of 0.5 to 1.2 MB, which leaves little to catch up with. Where a server lost a core, release 0.3 and the relay had the lower p99, with their consumers spread over all nodes.
  Not measured: blocks that end at a few MB/s, and Java's consumer, whose receive buffer is fixed at 64 KiB.
- In the run with 271 ms, one node led nothing, and another lost its leaderships during the phase, with 1,785 refused appends. Both had lost CPU time, so they were probably demoted as slow. What that handover added is not separated.
- A second production thread took 0.2 cores more, with the same p50.
- After the power loss, the recorder's longest append gap was 2.3 s. Half of the generators had a p99 of 2.2 s, and the others of 8 to 11 s. They [waited for a request timeout](../decisions/client-failover.md#a-power-loss-of-all-nodes).
