# Replication in rounds

## Problem

At 25,000 one-record batches a second, the replication thread was 95% busy. It submitted whatever had arrived at each turn of its loop, so it
batched only by being saturated, and 17% of its time went into waking other threads.

## Changes

| Change | Commit | What it does |
| --- | --- | --- |
| Less work for each record | `01c10064` | A dense array of producer IDs, no read of the previous batch's header, shared allocations on followers, and frames with their capacity reserved |
| Rounds | `ddbc3ac8` | All shards' proposals are submitted together: at once if nothing is uncommitted, and otherwise once a millisecond, with bursts of five. Between rounds, an append does not wake the host. Forks' entries wait up to 4 ms for a round of production. |
| A thread for links | `e35a0959` | It makes the peer connections' system calls, and decodes their frames. The design with one thread is its parent commit. |

A fixed tick would add to every append at light load, and limit a synchronous producer to 1,000 appends a second. That was reasoned about, not measured.

## One host

`forklog bench node-load --warmup-s 2 --phase-s 5`, with release builds without LTO, on 32 virtual cores that compilers kept at a load of 25 to 150.
The runs had CPU priority, but shared caches and the disk: six runs of one binary gave p99 from 20 to 56 ms. "Before" is `832f1737`, and the other builds also coalesce fetch responses.
Each row adds to the one above. The variants of a column took turns.

| `--nodes 9` | 25,000 a second, disk: replication thread, % | Its p99, ms | 50,000, tmpfs: p99, ms |
| --- | --- | --- | --- |
| Before | 77, 94, 97 | 203, 27, 31 | 1,793, 1,553, 4,682 |
| Less work for each record | 79, 93, 98 | 434, 26, 34 | 2,220, 3,140, 3,967 |
| Rounds | 71, 81, 76 | 280, 85, 409 | 2,101, 2,122, 3,248 |
| Thread for links | 66, 67, 58 | 35, 24, 153 | **49, 46, 266** |

| `--nodes 9`, 25,000, tmpfs | p50, ms | p99, ms | Replication, µs a record | All pools, µs |
| --- | --- | --- | --- | --- |
| Before | 5.5, 3.6, 2.4 | 28, 11, 9.0 | 34, 36, 36 | 113, 125, 121 |
| All but rounds | 5.6, 4.5, 4.6 | 12, 9.4, 9.7 | 32, 33, 34 | 121, 128, 137 |
| All | 5.3, 4.5, 5.3 | 11, 8.6, 11 | 27, 30, 32 | 107, 125, 138 |

- **Only the second thread moved the limit.** It costs 12 to 23 µs a record at 25,000, and 10 at 50,000, so the total did not fall.
- **Rounds save about a tenth of the replication thread's time, and show no gain in p99.** On one thread and the disk, they were worse in two turns of three.
  Without them, two threads gave 426, 11 and 223 ms at 50,000, in other turns than those above.
- **The changes for each record gained nothing measurable.** `get_end_offset` left the profile, and the producer's own state still misses the cache.
- **75,000 a second still fall behind,** with p99 of 4,948, 1,064 and 3,680 ms.
- At 500 a second on three nodes in tmpfs, p99 was 1.6, 1.1 and 2.0 ms, against 2.8, 1.1 and 1.5 before.
- With `--nodes 60` on the disk, p99 was 131, 35 and 73 ms, against 74, 24 and 142. The replication thread was 54-59% busy, against 79-83%.

Single runs: rounds of 2 ms took the thread from 83% to 75%, and p50 from 4.7 to 6.2 ms. A third thread for the WAL lowered p50 in overload from 3.5 s to 3.1 s, and was not kept.

## Twelve machines

**Question:** do these changes lower p99 where packets are expensive, and does a power loss of all servers lose anything?
Twelve servers and eight generators of 6 virtual cores ran the load of `benchmarks/relay/compare` with 400 partitions and 32 producers, in turns. Placement did not yet limit a node's peers.
The hypervisor took 1.9 to 3.6 cores of the worst server, so the first question stays open.

| | 8 MB/s a node: p50, ms | p99, ms | 25 MB/s: p50, ms | p99, s |
| --- | --- | --- | --- | --- |
| Before | 39, 42, 40 | 137, 241, 246 | Timed out, 58, 67 | Timed out, 6.4, 8.3 |
| Rounds | 38, 42, 40 | 153, 295, 164 | 67, 59, 60 | 7.8, 7.6, 11 |
| Thread for links | 36, 40, 37 | 133, 152, 232 | 72, 67, 81 | 5.7, 7.9, 11 |
| Coalesced relay, development build | 27, 23, 21 | 111, 128, 99 | 43, 40, 45 | 5.4, 2.1, 6.3, all incomplete |

At 25 MB/s, one generator machine caused forklog's seconds; the others had 0.2 to 1 s. There the second thread raised p50 in all three turns, so it may cost latency where cores are scarce.

All twelve servers then lost power at 8 MB/s a node. `forklog verify` found no violation in 268,911 records, and the benchmark no failed check in 14.6 million. The longest append gap was 4.8 s.

## Pacing by load

A fast commit left nothing uncommitted, so rounds stayed unpaced under load, and each had about one append for each shard. A round's cost is for each shard and peer,
so the threads were as busy at 25,000 a second as at 50,000. Now every round is paced above 5,000 proposals a second, by up to 2 ms from 15,000.
The rate decides, and not a round's size: a pause in proportion to the size would also slow a few synchronous producers. Closed loops above 5,000 a second were not measured.

## On an idle host

`forklog bench node-load --nodes 60 --warmup-s 2 --phase-s 3 --set memory_limit_mb=512`, with `--generator-threads 8` from 50,000, in tmpfs, on 32 AMD EPYC vCPUs. All builds have LTO and four production threads, and took turns.
"New" adds pacing by load, [merged entries](merged-entries.md) and [production's runtimes](production-threads.md) to `a58cf198`.
`9a0da997` has every variant, and `f5cf5bef` removes them.

| Build | 25,000: µs a record | p99, ms | 50,000: µs | p99, ms | 75,000: µs | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `3f24e86` | 144, 143, 137 | 22, 23, 38 | | 2,609 | | |
| `a58cf198` | 154, 156, 156 | 8.9, 9.2, 8.9 | 100, 101, 101 | 13, 13, 14 | 66 | 393 |
| New | 113, 109, 118 | 10, 11, 11 | 85, 85, 87 | 14, 13, 14 | 68, 69, 70 | 21, 47, 36 |
| New, and WAL commits on the links thread | 122, 122 | 11, 11 | | | 71, 71, 71 | **22, 20, 24** |

Each variant alone, at 25,000 for 2 s. The second turn was noisier, so compare the pool that a change affects.

| Variant of "New" | Production, µs | Replication, µs | Links, µs | p99, ms |
| --- | --- | --- | --- | --- |
| None, from above | 66, 63, 68 | 21, 19, 22 | 12, 12, 13 | 10, 11, 11 |
| No pacing by load | 68, 71 | 29, 29 | 18, 18 | 9.2, 9.5 |
| Rounds of up to 4 ms | 61, 74 | 16, 20 | 8.6, 9.6 | 13, 13 |
| No merged entries | 65, 77 | 23, 27 | 13, 14 | 10, 11 |
| Production wakes for each event | 77, 81 | 21, 23 | 12, 13 | 10, 11 |
| That, and one shared runtime | 79, 82 | 21, 21 | 12, 12 | 10, 10 |
| A connection's only request passes `FuturesOrdered`; both runs lost CPU time to the hypervisor | 75, 73 | 23, 24 | 13, 13 | 11, 12 |
| Fetch responses every 10 ms | 59, 60 | 21, 21 | 12, 13 | 15, 15 |
| Two production threads | 56, 55 | 22, 22 | 13, 13 | 11, 11 |
| WAL commits on the links thread | 66, 66 | 20, 20 | 19, 19 | 11, 11 |

- **75,000 a second stay under 30 ms only with the WAL on the links thread,** which takes the replication thread from 91% to 80%. It costs 8 µs at 25,000, so only nodes with three or more production threads do that.
  On a busy host, a thread of its own did the same in one run. There the links thread changed neither p99 at 500 a second (1.2 and 2.9 ms, against 1.6 and 3.5)
  nor that of `--profile ingest` at 300 MB/s (18 and 17 ms, against 16 and 17). The highest rate of large batches was not measured.
- **60 µs a record is not reached.** These idle cores take longer for a record than the busy ones above, on which queues did the batching. Production alone takes 65 µs, for about two exchanges on sockets.
- **Pacing by load costs 1.3 ms of each acknowledgement.** Rounds of 4 ms would cost 1.5 ms more, which a client with five requests in flight pays several times.
- On the one disk, p99 at 25,000 was 41 and 17 ms, against 21 and 85 for `a58cf198`; the generator's own delay was 7 to 53 ms. At 50,000 it was 32 ms, and 75,000 fell behind by 2.6 s. That load writes 1.4 GB/s.
- At 500 a second on three nodes and the disk, p99 was 2.1, 2.0 and 2.0 ms, against 1.8, 2.1 and 1.9 for `3f24e86`.
- `node-load` has no TLS. `forklog bench --profile cpu --secure` with its shape on three nodes gave a p99 of 12.7 ms on 10.2 cores, against 12.4 ms on 12.0 for `a58cf198`, in one run each.
- Under `perf record`, "New" fell behind at 75,000 by 0.4 s.

## Not built

| Design | Reasoning, not measured |
| --- | --- |
| [Several hosts for each node](shard-router.md) | At 75,000 a second, four production threads are as busy as the one host. It would also make more and smaller WAL commits and frames, which are the cost at 25,000. |
| One message to a fetch session for all batches of an entry | Pushing batches takes 11% of the replication thread at 75,000. |
| Merging entries without decoding them | About 6% of that thread. It needs the positions of the items in each encoded command. |
| Acknowledgements that wait for the follower's own round | It saves up to half of the frames, and adds up to 2 ms to each commit. |
