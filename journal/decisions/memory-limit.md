# A memory limit that holds

**Problem.** A node with `memory_limit_mb=512` took about 1,000 MB under `freight` with fork churn, and kept 854 to
903 MB after all forks were dropped, against 330 MB in a run without forks. Calling `mi_collect` had gained 17%, and
nobody knew which bytes were live.

## The heap profile

One 15-minute soak, on six machines, with one binary that chose its allocator at startup: jemalloc with heap profiling on four
nodes, and mimalloc on two. The server was that of `24f58d0`.

| MB | mimalloc, resident | jemalloc, resident | jemalloc, live |
| --- | --- | --- | --- |
| Before the load | 346 and 387 | 277 to 379 | 308 on a voter |
| After one minute of agents | 623 and 661 | 431 to 508 | 412 |
| Highest of the samples, two minutes apart | 866 and 955 | 580 to 701 | About 550 |
| Six minutes after all forks were dropped | 795 and 859 | 469 to 480 | 368 to 383 |

| Live, MB | The controller's leader, at minute 6 | Another node, after the drop |
| --- | --- | --- |
| Entries in the write cache | 175 | 178 |
| Blocks and indexes in the replay cache | 132 | 97 |
| Slots of the Raft logs | 33 | 29 |
| Produce requests that waited | 44 | 0 |
| The catalog | About 55 | 0 |
| Tails | 33 | 0 |
| All | 549 | 358 |

So there were four causes, in order of size:

1. mimalloc kept 320 to 390 MB more than jemalloc after the same load. Why was not traced. Block buffers are
   allocated on blocking threads that then sleep, and freed on others, which would explain why `mi_collect` on
   the pools' workers did so little.
2. The replay cache stayed full of blocks of deleted segments.
3. The caches had fixed shares, so metadata and requests came on top.
4. Each Raft log's queue kept the capacity of its largest burst.

Two guesses were wrong. No slice kept a large buffer alive: entries and small blocks were already copied. And idle tails take
100 bytes each, as designed; there are only very many.

## The allocator

| `freight` on one shared host, 8 s phases, `memory_limit_mb=256` | jemalloc | mimalloc |
| --- | --- | --- |
| Peak memory of six nodes, MB | 1,682, 1,691, 1,661 | 1,992, 1,898 |
| Server cores without agents | 6.5, 6.2, 6.6 | 7.0, 6.4 |
| Delivery p99 with agents, ms | 33, 29, 74 | 31, 66 |

The runs alternated, and the last timed out. The host also compiled, so the latencies show no difference either way.
jemalloc was chosen for its memory, and because it reports live and freed bytes, which the limit needs.

It has a cost that was **not measured**: a thread that frees another thread's allocation can take that arena's lock, where mimalloc
uses an atomic list. A fork thread that is preempted while it holds one could delay production. Each thread has its own arena
and a cache in front of it, which makes that rare but not impossible.

Transparent huge pages are off for the heap at every limit.

## The limit

| Option | Assessment |
| --- | --- |
| A budget for each structure | Estimates missed about 130 MB of fragmentation, queues and requests, and each new feature would need one. Kept only for the descriptor cache, which one client could fill with 22 KB for each wide fork. |
| Shrink the caches by resident memory alone | Freed pages stay resident for a while, so the loop would keep shrinking after it had done enough. Not measured. |
| Shrink them by resident memory less the allocator's freed pages | Chosen. |
| Page idle tails out to disk | Would free 60 MB a node in `freight`, for a disk read on the replication thread's path. Not built. |

The first version refused forks at 88% of the limit, with the write cache at half. In a 7-minute soak it held every node
below 537 MB in the samples, but the controller's leader, whose machine lost 0.7 cores to its host, refused forks with 124 MB of
requests and other heap. Refusal now begins at 92%, and the write cache shrinks to a third.

jemalloc first returned freed pages within 2 s. Up to 60 MB of them took a node's peak 6% above the limit, so it is now 0.5 s.

A limit below 256 MiB is not enforced. Sixty nodes of 32 MiB take 66 MB each for code, threads and connections, and would
refuse every fork.

## Checkpoints

A restart, a compaction and a scrub each read the whole file, copied its frame, and decoded that into a map: three copies, and
a fourth when a compaction wrote the result. For 30,000 wide forks that is 900 MB at run time, which no cache can make room for.

A base is now many frames of 512 KiB. A compaction counts each key's changes in the deltas, and then copies the file frame
by frame, keeping each key's last change. It reads the deltas twice, and needs no sorted order. A snapshot is still one message.

## Refusing the ordinary load

`freight` with `memory_limit_mb=166`, for which a node enforces 256 MiB, refused 66 of 66 tasks with "the memory of node 1 is exhausted". That voter had
47 MB of catalog, 9 of descriptors, 76 of other heap and 65 of overhead. A sampling heap profile found no leak: beside the caches and the catalog, the
largest entries were 8 MB of connections, and 4 to 12 MB each of Raft log slots and open chunks. But 39 MB of the overhead were mapped pages of the program, which all nodes of a host share and the
kernel can reclaim. They still shrink the caches, and no longer count towards refusal. Smaller descriptors, of about 950 bytes each now, are the next step.

With that change and the [tail controller](tail-control.md), one run of the same load finished 66 of 66 tasks at 443 MB/s. Production's p99 was 6.7 ms without
agents and 89.9 ms with them: 7.2 ms in one interval and 120 ms in the other. The host also compiled, and that stall is not traced.

## Copies of large batches

Thirty batches of 15 MB took nodes of 256 MiB to 221-262 MiB. Samples every few milliseconds showed a full write cache of 88 MB beside 80-140 MB of other
heap, which is five to nine copies of one batch in requests, frames and write buffers. Each lives for milliseconds, so the measurement every 100 or 500 ms
mostly missed them, and the cache did not shrink. Release 0.3 reached 238 MiB in the same test. The first guess, more code pages, explained only 4 MiB.

A host now withholds four times the size of its largest recent entry from the cache, in the round in which that entry arrives. Entries below 2 MiB change nothing.
