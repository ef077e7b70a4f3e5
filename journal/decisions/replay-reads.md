# Reads on replay nodes

## Problem

A replay node has no replica, yet every read must be exact and fresh. Storage nodes should send an appended byte about 1.2 times in all,
and do no work for each reader.

## Mirrors instead of plans

The starting design had the leader send read plans. That was not built or measured. Time lookups, searches, own-record scans and merge
lists would each have needed a call and a cache, and 2,000 continuous forks of a partition would each have asked about the same append.

A mirror is the shard's own state machine with a subset of its logs, so all read code stands once, and forks share their root's entry.
The fork model test repeats every read on a mirror. It sends deltas for all logs of a source, and so missed one bug, which the simulator found:
a promotion grows a fork's merge list without an append, the log was not marked as changed, and readers got the promoted records twice.

Records can stay unsealed for 10 minutes, which can exceed a replay node's memory. They are cached on disk as provisional chunks of
one block, and the real chunk is rebuilt from them against the leader's checksums. Without that, each such byte would be sent twice.
Until the seal they are verified only by a checksum that the replay node computes on receipt, and by their batch CRCs if they were fetched.

| Debug build, one host, 5 s, one run | Sent by storage nodes | Served | Their calls |
| --- | --- | --- | --- |
| No reader, no append | 0 | 0 | 63 |
| Long polls on 2,000 continuous forks | 0 | 0 | 60 |
| The same, with 1,001 appends of 1,070 bytes to 100 partitions | 1.07 MB | 21.3 MB | 2,210 |

Rebuilding every chunk at its seal was wrong for forks. On separate machines, the tiny tails of wide forks raised the index reads from 460 to
2,160 a second. Now only a read rebuilds a fork's chunk.

## Which responses wait for a leader

| Option | Result |
| --- | --- |
| A continuation that stays below the known end waits for nothing (`85aeebd`, removed in `36d6188`) | No client can take such a response for the end. But the high watermark is promised to cover every acknowledged append, and the checker found it stale in 3 of 60 seeds. |
| Every fetch waits | A round trip for each MiB of one partition: about 22% of a reader's rate at 2 ms and 220 MB/s, computed. Topics and continuous forks do this. |
| A 50 ms lease on the end of a severed fork | Chosen for those. It is never recalled: the leader delays acknowledgements until it is over. A topic cannot have one, since production would wait. Its gain needs a real round trip, and was not measured by itself. |

## Roofline

`benchmarks/measure_replay.py --only roofline --seconds 1.5 --set fork_threads=6` on an otherwise idle 32-core virtual machine: 16 readers discard
responses of 1 MiB over loopback, all from the disk. The switches are in `8b59de9`, removed in `7a3898f`. Each cell has three alternating
rounds. The machine became faster during the second, so compare the first and the third figures.

| Change | 100 KB batches, MB/s a core | 1 KB batches, MB/s a core | 100 KB batches, MB/s | Direct reads, MB/s |
| --- | --- | --- | --- | --- |
| None | 610, 613, 799 | 447, 431, 593 | 2,098, 1,933, 2,227 | 2,769, 2,613, 3,476 |
| No 128 KiB slices without production (kept) | 735, 745, 976 | 519, 513, 626 | 2,018, 1,957, 2,116 | 2,779, 2,829, 3,703 |
| One reservation for copied batches (kept) | 605, 557, 790 | 456, 548, 641 | 1,982, 1,920, 2,243 | 2,937, 2,507, 3,775 |
| Reading to the end of a part | 642, 929, 884 | 443, 613, 619 | 2,094, 2,392, 2,405 | 2,614, 4,019, 3,957 |
| io_uring for the reads | 645, 974, 886 | 469, 687, 625 | 1,742, 2,481, 2,251 | 2,463, 4,034, 3,381 |
| No bound on unsent bytes | 603, 851, 808 | 424, 610, 580 | 2,051, 2,626, 2,365 | 2,567, 4,299, 4,141 |
| Transparent huge pages | 615, 863, 797 | 386, 568, 534 | 2,165, 2,654, 2,541 | 2,376, 4,317, 3,884 |

Both goals are missed: 0.74 to 0.98 GB/s a core instead of 1, and 57 to 73% of the direct reads instead of 90%. Whole parts and io_uring may each gain
5 to 10%, which these runs cannot separate from the drift. Whole parts would also read twice when the memory cache thrashes.

Before the changes, `perf` on a busy host attributed 32% of the CPU time to TCP sends, 13% to `preadv`, 10% to futexes, 5% to
checksums and 4% to `memmove`. So checksums and copies are not the limit. `sendfile` would skip the verification, and the leader epoch
of each batch is rewritten; it was not tried.

## One reader

`benchmarks/measure_replay.py --only single --set memory_limit_mb=1024 --set segment_size_kb=1024 --qdisc "tbf rate 1800mbit burst 128k limit 8m"`:
kcat on its defaults, in MB/s, with a TCP stream of 212 to 224 and no added delay. The host had a load of 60 to 100 on 32 cores.
That starved the storage nodes' fork threads: rates varied from 10 to 205, and cold fetches ran into their 8 s timeout. For these three
alternating rounds those threads were raised to normal priority from outside.

| | One partition, 100 KB batches | One partition, 1 KB | 2,000 partitions, 1 KB |
| --- | --- | --- | --- |
| Topic, from the storage nodes' disks | 79, 109, 91 | 78, 96, 83 | 148, 169, 213 |
| Fork, replay node | 163, 176, 165 | 134, 109, 157 | 79, 92, 101 |
| The same without read-ahead | 115, 126, 124 | 106, 108, 113 | 79, 76, 97 |
| The same with responses of 1 MiB | 196, 191, 170 | 119, 138, 125 | 45, 40, 43 |
| Fork, plain nodes | 137, 163, 140 | 137, 124, 136 | 179, 175, 178 |
| The same without both | 96, 114, 104 | 88, 105, 80 | 136, 142, 126 |

The client limits one partition to 1 MiB anyway, so the second and fourth rows differ there only by noise. A fork of one partition now beats
its topic, whose reads have no read-ahead, but stays below 80% of the stream. The wide replay through a replay node misses both goals.

One suspect for that: a sync whose 512 KiB of records were used up listed each further log's few batches as a provisional chunk of their own. Such logs now
wait for the next sync. With all records unsealed, two debug builds side by side gave 66, 105 and 91 before, and 97, 116 and 115 after.
So it is at most a part of the cause, and the rest is not known.

librdkafka sends one ListOffsets request for each partition, and each waits at least for the 2 ms between syncs. They now overlap; that
was not measured by itself.

## Left

- A wide replay of 25 KB chunks takes a disk read for each chunk. Reading neighbours in a region together was not tried.
- A fork's own records come back from the leader, although the replay node has just forwarded them.
- A mirror forgets deleted chunks only from the start of a log, so its list keeps those above a long-lived pin until the leader changes.
