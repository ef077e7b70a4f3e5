# Which replica serves forks

## Problem

A shard's leader serves its production clients and its forks. Would production gain if another replica served the forks?

## Options

`bcd2b13` builds the second and third (`server/src/forks/follower_serving.rs`), and `c5bc1ad` removes them.

1. **The leader** (kept).
2. **Followers.** Metadata names a follower as a fork's leader. Before each read it asks the leader for its applied index,
   under a quorum round, and waits for it. It forwards appends, one entry at a time to keep their order.
3. **A replica set aside.** As 2, but one node leads nothing, serves all forks and limits none. The other two form
   production's quorum.

## Separate machines

Three 8-core servers with `memory_limit_mb=400` and six 4-core generators, 2 ms apart through a tunnel that uses their cores.
`forklog bench --profile node --history-mb 2000 --control-s 10 --phase-s 15 --warmup-s 3 --ramp-s 3 --drain-s 5`: 75 MB/s of ingest,
300 MB/s of delivery and 450 MB/s of replay requested. The code is `76248be` with the switches. The options took turns, three times.
No run had a failed check or a production error.

| Option | p50 without → with agents, ms | p99 without → with, ms | Replay, MB/s | Tasks done in time, of 124 |
| --- | --- | --- | --- | --- |
| Leader | 13.1 → 18.1, 12.2 → 15.6, 10.6 → 13.9 | 47 → 76, 33 → 66, 32 → 182 | 302, 328, 393 | 40, 59, 96 |
| Followers | 14.8 → 18.1, 12.0 → 15.1, 9.8 → 13.4 | 47 → 68, 32 → 44, 25 → 68 | 281, 272, 379 | 45, 25, 83 |
| Set aside | 19.6 → 23.2, 10.5 → 13.3, 10.7 → 11.4 | 65 → 89, 27 → 60, 29 → 49 | 441, 438, 387 | 4, 52, 32 |
| Leader, no isolation | 11.3 → 22.4, 10.6 → 18.2, 12.3 → 21.2 | 33 → 237, 28 → 99, 43 → 71 | 434, 440, 444 | 124, 124, 124 |

On one host (`freight`, one run), followers gave a p99 of 7.5 → 8.0 ms and 344 MB/s. The leader gave 406 and 443 MB/s.

## Choice

Followers change nothing in principle: every node leads some shards and follows others, so it carries the same fork work.
Their p99 was lower in all three turns, but so was their replay, and p50 rose equally. They pay a round trip for each fetch.

The replica set aside replayed the most beside the smallest rise of p50, which was not expected of one machine against three.
It still did not protect p99, probably because agents and production clients share the generators' links in every option (but see below). Few of
its tasks finished, because the prototype forwards appends one at a time; that is not inherent. These costs are:

- A third of the machines lead nothing, and forks have only that third's disks and links. The full load needs 45 GB/s of replay.
- When either other replica fails, production's quorum includes the overloaded one, at the worst moment.

So the leader stays. On a network that is not the limit, the third option deserves another comparison.

## Where the delay arises

The guess above was that production waits on the generators' links. It is mostly wrong. To separate the places, `--agent-workers` gives
agents their own machines, and an idle machine sent each other machine 50 ICMP echo requests a second, so that a round trip shows the queues of one link. The flags
are those of [Performance](../measurements/earlier-performance.md#separate-machines). Each cell is without → with agents, as a range over machines and runs.

| Generators | Runs | Most cores lost by a server | Delivery p99, ms | Servers' mean append, ms | Servers' round trip p99, ms | Production generators' round trip p99, ms | A server's retransmissions a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 shared (`c0531a1`) | 3 | 0.5 | 20 to 25 → 36 to 42 | 4.8 to 6.2 → 6.7 to 8.0 | 4 to 10 → 7 to 13 | 3 to 6 → 3 to 6 | 0 to 2 → 1 to 8 |
| 5 for production, 4 for agents | 6 | 1.8 | 59 to 86 → 55 to 204 | 5.1 to 12.8 → 7.5 to 17.5 | 3 to 14 → 5 to 23 | 3 to 10 → 3 to 10 | 0 to 7 → 2 to 144 |
| 9 shared | 1 | 1.8 | 79 → 120 | 4.7 to 12.9 → 6.3 to 15.7 | 5 to 14 → 6 to 17 | 3 to 6 → 3 to 6 | 0 to 1 → 2 to 8 |
| 3 shared, receiving 150 to 210 MB/s each | 1 | 1.6 | 56 → 340 | 5.7 to 11.1 → 7.9 to 16.7 | 5 to 13 → 6 to 25 | 3 to 10 → 4 to 14 | 2 → 9 to 86 |

- Separate generators did not remove the rise. Sharing was worse only with three machines, which are near the 230 MB/s that one can
  receive. The soak with a p99 of 1.4 s had three.
- The servers' round trip and retransmissions rose with agents; the generators' round trip hardly did. A server used 2.8 to 3.8 of its 8 cores,
  the tunnel included.
- The work controller does see a server's link, since replication crosses it. In the first row it held the mean near its allowance of
  1.6 ms for a 5 ms baseline. But delivery p50 rose by 2.6 to 4.8 ms, since a record crosses that link again as a request and as a fetch.
- It does not see a packet that is lost between a node and a client.

| Signal that could be added | Assessment |
| --- | --- |
| Retransmissions on production sockets (`tcpi_total_retrans`) | The machine's count was 13 a second or more on some server in all four runs with a p99 above 160 ms, and at most 7 without agents. But one run had 17 and no rise. Rejected: loss on one remote client's path would throttle all forks. Not built. |
| A margin that does not grow with the baseline | It would cost replay, which is already below the demand here. Not measured. |

No set of three quiet servers was available for the runs with separate generators, so their control is three times that of the first row.
