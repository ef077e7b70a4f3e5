# The limits on a segment copy

## Problem

Five mechanisms had been added one failure at a time: `move_rate_mb`, its doubling with each further snapshot, the urgent I/O class for a copy
that does not gain on its shard, more concurrent copies when urgent, and a rate limit while the sender's links are congested. With an object store a
snapshot carries about 30 s of records, but a cluster without one still copies everything.

## What each was worth

Each was disabled alone, by a variable in a scratch copy of `e4184a4`. The times are those of one move under load in the simulator, for five seeds, with a limit of 60 s.

| Disabled | Small segments, slow disk | 1.6 MB/s of appends, `move_rate_mb=1` |
| --- | --- | --- |
| Nothing | 9 to 10 s | 51 to 52 s |
| `move_rate_mb` | 9 to 10 s | 1 s, and the operator's limit is ignored |
| Its doubling | 9 to 10 s | Unfinished |
| The urgent class | Unfinished | 51 to 52 s |
| The higher concurrency | Unfinished | 51 to 52 s |
| The congestion limit | 9 to 10 s | 51 to 52 s |

The simulator has no bandwidth, so the congestion limit was measured in [the model of a zone's return](../measurements/cluster-scale.md#two-release-builds), with a phase of 50 s: a release build without
LTO, three pairs, alternating, at a load average of 34 to 92.

| | With the limit | Without |
| --- | --- | --- |
| Delivery p99, s | 2.4, 1.9, 2.9 | 3.0, 3.3, 3.0 |
| Slowest delivery, s | 7.3, 5.5, 5.4 | 6.2, 7.6, 5.4 |
| Longest append gap, s | 3.6, 2.2, 1.6 | 1.3, 2.7, 3.0 |
| In sync after, s | 19, 18, 31 | 21, 25, 26 |

## Decision

One rule now decides: a copy that is less than three times as fast as its shard grows is urgent. An urgent copy has no rate limit, and any other
yields. `8efee0c` removes the doubling and its state; the second move then takes 15 s instead of 51 s, in the one seed that was timed.

The guess was that the concurrency and the congestion limit could go too. The first is needed. The second lowered p99 in each pair, though by less than
the noise, so it stays until separate machines show otherwise. That leaves one decision with four effects, and not the one mechanism that was intended.

## Replacing a node

`measure_object_store.py replacement --size-mb 1000`, on the same busy host: the seconds from the start of an erased node until the idle cluster is healthy.

| History | Without a store | With one |
| --- | --- | --- |
| 100 MB | 0.8, 0.7, 0.8 | 0.5, 0.5, 0.6 |
| 1,000 MB | 3.6, 3.1, 3.9 | 0.6, 0.6, 0.5 |

On a host with a load average of 300, an erased node once had 1 of 48 snapshots after 60 s. Reading the code found no state in which a copy stops. There, waiting for a CPU delays heartbeats by over 12 ms,
which counts as congestion, and each source then sends as little as 2 MiB/s. All 48 copies share that, and so end together. That is the intended yielding to production, so nothing was changed. It was not reproduced.
