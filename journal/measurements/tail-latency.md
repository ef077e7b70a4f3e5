# Tail latency of production

Figures marked "shared host" come from a 32-core machine that also compiled and ran tests. They show a
direction and not a size. Those of a quiet machine are in `journal/measurements/baseline.md` and `journal/measurements/earlier-performance.md`.

## One thread, or a thread for replication

**Problem.** In `freight` each node writes about 10,000 fetch responses a second. The first design ran
connections, the Raft host and its peer links on one thread, to avoid wake-ups. That thread was 75 to 80%
busy, half of it in the kernel's TCP code. The profile was flat, but a system call trace showed the WAL thread
idle for 10 to 25 ms at a time. An append passes about nine tasks (connection, host, link, the follower's link
and host, and back), and under Tokio's FIFO order each waits for a round of some 480 connections.

| Option (shared host, 10 s phases, with agents) | p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| One thread, two runs | 3.7, 4.6 | 111, 15 | 7.6, 8.4 |
| A thread for the host and its links, two runs, alternating with the above | 4.3, 4.3 | 11, 12 | 8.9, 10.0 |
| The same with pushed batches (below), one run at another time | 3.2 | 14 | 9.3 |

Two work-stealing threads for everything (`production_threads=2` before the split) used 6.6 cores against 4.4
without agents, and did not improve p50 (1.9 against 1.6 ms). The separate thread was kept: it costs about two
cores across six nodes, and removes the queueing of commits behind fetches.

## Pushed batches

With the host on another thread, each delivery cost two calls across threads: one to read the batch, and one to
learn that the next fetch is at the end. Now the shard sends each batch to the production sessions that are at
the end of its log, and a session checks the lease through an atomic. A session that falls 2 MiB behind goes back
to asking. Fork readers always ask, so that they never keep a cached entry alive.

The first version charged a session for the batch's bytes. A review pointed out that a batch is a slice of its
entry, so a stalled consumer of a quiet partition could have kept gigabytes alive. It is charged for the entry.

## Segment flushes

A shard's three replicas write its segment at the same moment. By arithmetic, 13 MB at full speed occupy the device
for about 10 ms, 3.4 times a second, which is inside p99. A flush now pauses 6 ms after each 256 KiB, unless another
one waits or half of the write cache is unflushed. **Its own gain was not isolated:** on the shared host, runs of the
same binary gave a control p99 from 3.4 to 77 ms.

## A flood of fork appends

Bounding fork appends to 256 KiB in flight on each node let them reach 153 to 161 MB/s, which is six times that on
the disk. Production p50 rose from 3 to 5 ms to 15 to 16 ms (shared host, two runs). While production is active, an
append now holds its permit for 20 ms: p50 was 4.0 to 4.1 ms against a control of 2.3 to 2.5 ms. Those runs still
passed 100 MB/s, because a batch above the budget held it no longer than a small one; the time now scales with the
size, which was not measured again. On separate machines with commits of 20 to 40 ms, that budget carried only 3 to 6 MB/s of
wide forks' small batches, and one slow node failed 10% of the tasks. A batch's fixed charge is now 256 bytes
instead of 1 KiB, which was not measured again there; a rate limit apart from the bound in flight is the next step.
A fixed rate ignores how many nodes share a device. Feedback from sync latency,
as for reads, was not tried.

## Congestion collapse of fork appends

In the soak, one machine lost 16% of its CPU to its host, and its fork appends did not recover for 8 minutes: 4,300 batches a second
failed and 0.5 MB/s succeeded, with half of the CPU idle and production unaffected. The first guess, above, was that the
budget was too small. The cause was that an append carried the catalog index of its validation into the admission
queue. Collection raises a shard's `min_catalog_index` every 2 s, so once the queue was longer than that, every first
append to a tail took its permit, was replicated, and was refused. An append that has waited is now validated again.
The simulator missed it because its workload never overloads admission for seconds.

## Memory that stays resident

After all forks are dropped, a node with a 512 MiB limit held 854 to 885 MB, against 322 MB in a run without forks and
267 to 317 MB after a restart with the forks. The caches stay full and explain about 130 MB of the difference. To test
whether the allocator keeps the rest, each pool called `mi_collect` every 2 s (128 MiB limit, one run each, 20 s after
the drop): 224 to 240 MB without it, 190 to 201 MB with it, and 178 to 194 MB when forced. That is too little to explain
the gap, and it would run on the replication thread, so it was not kept. Fragmentation by 1 KB entries among short-lived
buffers is the next suspect; [the heap profile](../decisions/memory-limit.md) came later.

## Huge pages

The allocator's transparent huge pages put 2.7% of a node's samples in zeroing them, and raised the resident memory
of six nodes from 738 to 1,019 MB. Where huge pages are always on, a node with a 64 MiB limit held 340 to 470 MB
against 76 MB. So they were disabled, at a cost of about 9% more CPU in one pair of runs.

That was half wrong. On a quiet machine the highest ingest fell from about 235 to 280 MB/s to about 190. The paced
flushes were the first suspect, and were innocent:

| 220 MB/s offered, shared host, two runs each | Delivery p50, ms |
| --- | --- |
| No huge pages, paced; unpaced | 2,587 and 1,734; 2,029 and 2,057 |
| Huge pages, paced; unpaced | 14 and 17; 18 and 11 |

The likely cause is that a direct write from 4 KiB pages is split into many device segments; that was not traced.
Huge pages were then disabled only below `memory_limit_mb=1024`. Now only [the blob buffer](../decisions/write-once.md) has them.

## Later work

The fixed rate of fork appends gave way to [feedback](../decisions/isolation-control.md). [Thread models](../decisions/thread-model.md) and
[follower reads](../decisions/fork-serving.md) were compared later.
