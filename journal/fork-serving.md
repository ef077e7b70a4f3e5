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
It still did not protect p99, probably because agents and production clients share the generators' links in every option. Few of
its tasks finished, because the prototype forwards appends one at a time; that is not inherent. These costs are:

- A third of the machines lead nothing, and forks have only that third's disks and links. The full load needs 45 GB/s of replay.
- When either other replica fails, production's quorum includes the overloaded one, at the worst moment.

So the leader stays. On a network that is not the limit, the third option deserves another comparison.
