# The cost of a large cluster

[Scale](earlier-scale.md) has the machines and the final figures.

## Idle nodes

Sixty processes at 15 MB/s used 17 cores, against 8 for six. The guess was that per-peer timers explain the difference. They
explain a part: idle, the 60 used 2.6 cores, and sent 66,000 TCP segments a second. The rest was not profiled; with 60 nodes
nearly every record is its own request, Raft entry and sync, which six nodes share among records.

| Change | Effect on 60 idle processes |
| --- | --- |
| Heartbeats every 200 ms instead of 100, in one phase for all groups; keepalives every second instead of two a second; reports without responses | Replication thread 2.06 to 1.37 cores; segments 54,000 to 32,000 a second |
| Periodic tasks queue their calls to all shards at once, instead of waiting for each | Wake-ups of the two pools 31,500 to 20,700 a second; no measurable change in CPU |

Those two rows are from a busy machine. On nine separate ones, twice each and alternately, a node took a median of 0.052 cores at
`24f58d0` and 0.045 at `d6abad2`. The replication thread fell from 0.036 to 0.024; the other threads rose, as features with their own
timers were added meanwhile. Those timers, at 50 to 500 ms, are the next thing to remove.

A first comparison showed 0.039 to 0.021. It summed the threads' counters, and lost those of threads that had ended.

Not measured: heartbeats that ride on appends, and one connection for both directions of a Raft link.

## A storm of reports

Each node broadcast its report after every change, up to 100 times a second. Two hundred nodes on ten machines were not ready after
25 s: the tunnels were full at 45,000 to 55,000 packets a second each way. Late heartbeats changed in-sync sets and leaders, each change
caused 199 messages, and those delayed more heartbeats. The cluster settled within about three minutes, by which time one node had gained 50
leaderships for its 8 shards.

| 200 nodes, after the start | `4fa0909` | `d6abad2` |
| --- | --- | --- |
| Ready after | More than 25 s | 5 to 9 s |
| Packets a second and machine, each way | 45,000 to 55,000 | 9,000 to 11,000 |
| Cores a node | 0.09 to 0.18 | 0.04 to 0.06 |
| Leaderships that a node gained | 50 | 8 to 10 |

The changes were measured only together:

- The intervals grow with the peer count: a node sends at most 50 messages a second without a change, 100 for changes of in-sync
  sets, and 200 for changes of leaders, after a burst of six broadcasts.
- A new cluster map made every node broadcast its version, which is N² messages. Now only the controller's leader announces it at
  once, and a request that must see it everywhere asks each node.
- Slower periodic reports delay the detection of a silent node, so [elections reveal it instead](../decisions/failover.md#a-node-that-goes-silent).
  A starting node asks its peers for their reports.

Not measured: relaying reports through a few nodes, which is O(N) in all, but adds a hop and a failure case to each failover.

## Sixty machines

A rehearsal on six machines showed the tunnel's single thread at 0.8 to 0.9 cores, with the server's threads far from full. Delivery
p99 there was 18 ms at 1 MB/s a node, 22 ms at 2.5, 29 ms at 8 (with `linger.ms=10`), and at 25 MB/s 55 to 65 ms with 36 producers and
110 to 280 ms with 160. So the large runs used 50 producers.

Wrong guess: that delayed acknowledgements stall the one-way Raft connections, whose smoothed round trip was 26 to 37 ms. In 320
samples, none had unsent bytes or a full congestion window. A TCP handshake between loaded machines took 13 to 22 ms, the mean append
took 16 ms in the server, and its sync 0.5 ms. A delivery takes about two and a half round trips.

The first run with failures killed a zone while 7 replicas of the previous failure were still being rebuilt. Six shards then had no
majority until the zone returned, and the longest gap was 18 s. That was a mistake in the schedule; no check failed. A rebuild took 40 s or
more there, because forks of all partitions pinned everything. The second run had no such forks, and more time.

The return of a zone cost more than its loss. Its nodes copy snapshots over a network that is already full, and take back each
leadership as soon as that one shard is in sync. The guess was that waiting until the whole node has caught up would help; see
[below](#the-return-of-a-zone).

### A consumer that fell behind

In the run with an exponent of 0.7, the groups of one partition of about 5 MB/s got about two thirds of its records, until retention
passed two of them. Neither their generator nor the busiest servers were saturated, and the busiest partition, of 15 MB/s, kept up.
The rate matches a TCP window of 64 KB at that round trip, and the machines' MTU of 60,000 starts windows there. The connections were
not inspected in time, and it was not reproduced. The failed checks of later runs were all on one generator with 3.2 of its 6 cores stolen.

A later model had one node, one partition of 5 MB/s, and a user-space tunnel that delays packets:

| Round trip, ms | Congestion control | Slowest delivery of the last 5 s of 20, s |
| --- | --- | --- |
| 20, with an MTU of 9,000 or 60,000 | BBR | 0.08 |
| 100 | BBR | 0.34 |
| 150 | CUBIC; BBR | 0.44; 4.1 and rising |
| 200 | CUBIC; BBR | 4.4 and rising; 32 |

So the guess of a 64 KB window is not supported: it grew past 2 MB. The limit is one response of 1 MiB for each fetch, which under BBR
took up to three round trips. That explains the original run only if its fetches took about 300 ms, and its round trips were 13 to 37 ms.

## The return of a zone

[The model](earlier-scale.md#a-zones-return-on-full-links) has data in memory, `memory_limit_mb=384`, BBR and 50 ms of queue on each link. The old code
is a release build and the others are development builds. Times are the longest append gap and the slowest delivery, in seconds.

| Design, each with the earlier ones | On busy CPUs | On 6 or 8 reserved CPUs | In sync there after, s |
| --- | --- | --- | --- |
| `c0531a1` | 1.5, 4.8; 2.4, 11.0 | 1.0, 3.1; 1.9, 4.3 | 36; 29 |
| No [stall of the window](../testing/durability-review.md#mismatches); even successors (`5be7a2a`) | Not recorded, 18.5 | | |
| Exact windows, which shrink above 40 ms of queueing delay | Not recorded, 8.1 | | |
| 12 ms, and a rate limit for copies | 2.4, 7.5 | | |
| Preferred leaders first (`2ca5a71`) | 1.4, 6.3 | 2.0, 6.8; 1.4, 13.2; 2.1, 5.5 | 15; over 45; 16 |
| Nothing else until they lead (`804d201`), [reverted](#two-release-builds) | | 3.3, 13.3; 1.2, 2.6; 1.4, 5.2 | Over 45; 19; 17 |

- Fixing the stall alone made it far worse, with about 20 needless elections. The stall had by accident served the preferred leaders first.
- So the earlier guess was probably backwards. The surviving nodes have no spare bandwidth until leadership returns, so it must return early.
- Redundancy usually returns sooner. **No gain in latency is shown:** the runs differ more than the designs.
- In the two runs that did not recover, deliveries already took over 1 s during the outage. In the one that was traced, a node had won its
  neighbour's elections too, and its link was full. A fair share of it for each TCP connection is about the rate of new entries, so no window
  would have helped; that is reasoned, not measured. None of the old code's four runs had such an election.
- Not built: moving leaderships among the surviving nodes during an outage, which would end that state.
- One killed node, rebuilt after 5 s, once each: the slowest delivery during the rebuild was 0.7 s with `c0531a1` and 1.3 s with `2ca5a71`.
  Both had 14 transfers of leadership. The 3 s of the sixty machines was not reproduced, and its cause is open.

### Two release builds

That comparison mixed build profiles, so `804d201` was measured by itself: `feddc2b` with and without it, alternately, both as release
builds without LTO on 14 CPUs. The model was rebuilt with `tbf rate 240mbit burst 128kb latency 50ms` on each node's egress and an MTU of 9,000.
The zone is killed 5 s into the 60 s phase. No run had a production error or a failed check.

| Run | `804d201` | Longest append gap, s | Slowest delivery, s | In sync, s after the restart | CPU utilization |
| --- | --- | --- | --- | --- | --- |
| 1 | With | 1.4 | 3.6 | 21.2 | 58% |
| 2 | Without | 0.9 | 3.6 | 14.3 | 64% |
| 3 | With | 2.0 | 3.8 | 25.5 | 99% |
| 4 | Without | 2.2 | 5.7 | 18.0 | 77% |
| 5 | With | 1.5 | 3.4 | 33.5 | 63% |
| 6 | Without | 1.1 | 4.3 | 17.4 | 57% |

- The median time until all replicas were in sync was 25.5 s with the commit and 17.4 s without it. The median slowest delivery was
  3.6 s and 4.3 s. So the pause may shorten the slowest delivery, but it delays redundancy. `429351c` reverts it and keeps its stricter scenario.
- The samples are small, and the CPUs were not isolated: other work ran on the host, most of it during runs 3 and 4.
- The elections were even, with 11 to 13 leaderships on each surviving node. So these runs did not reproduce the lasting overload, and do not
  show that the revert removes it. It occurred once with `2ca5a71` too.

## What limits the design next

| Limit | Evidence | Remedy, not built |
| --- | --- | --- |
| Packets for each batch | A node's 33 partitions have different followers and consumers, so nothing coalesces. p99 at equal load a node rose from 59 ms with 6 nodes to 121 ms with 20. | Fewer distinct followers for a node's shards; a fetch that waits for a minimum of bytes |
| One partition's leader | It sends each byte six times. | Fetching from followers |
| The controller's leader | 0.44 cores with 20,000 partitions, retention and 500 forks a minute, on two threads that also do the node's other background work. Each node commits starts and fetches pins every 2 s. | Intervals that grow with the cluster; dedicated voters |
| A fork of all partitions | It asks every node, and waits for the slowest: p99 251 ms with 200. | Leaders that report recent end offsets, for forks that need not be at the exact end |
| Connections | Up to 10 with each peer, about 500 at 200 nodes. Every agent that forks widely connects to every node too. | Relays, beyond about 1,000 nodes |
| The cluster map | Every node fetches all 27 KB after each change, at first from the controller's leader. | Differences |
| The fallback timeout for a silent node | Three report intervals: 12 s at 200 nodes, and a minute at 1,000. | Suspicion from its Raft peers |
