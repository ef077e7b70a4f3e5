# Sources of WAL sync latency

## Problem

In `freight` without agents, delivery had a p50 of 3 ms and a p99 of 15 ms, and the acknowledgement's p99 was
the same. Segment flushes were the suspect.

## Method

A build with probes logged each WAL commit over 2.5 ms, each append over 7 ms, and each time that a pool
polled a 1 ms timer over 4 ms late. `perf record -e block:block_rq_issue -e block:block_rq_complete` ran beside it
on the same clock. Six nodes with `memory_limit_mb=600` shared a 32-core virtual machine and one ext4 disk,
mounted with `discard`. Each run is 20 s, and the runs alternate in this order.

| Spare WAL files | Time that the vCPUs waited for the host, s | p50, ms | p99, ms | Written, MB/s | Discarded, MB/s | In slow WAL commits, ms |
| --- | --- | --- | --- | --- | --- | --- |
| At most 4 | 279 | 7.0 | 24.2 | 133 | 29 | 20,261 |
| All kept | 275 | 8.7 | 25.4 | 105 | 0 | 24,110 |
| At most 4 | 145 | 4.7 | 14.1 | 141 | 39 | 9,437 |
| All kept | 34 | 2.6 | 6.6 | 123 | 3 | 877 |
| At most 4 | 9 | 2.5 | 6.8 | 150 | 30 | 1,525 |
| All kept | 11 | 2.5 | 5.8 | 124 | 4 | 217 |

## Findings

**The host matters most.** p99 follows the time that other tenants took, whatever the code. The generator's
scheduling delay shows it too: 0.3 ms at p99 in the quiet runs, and 1.2 to 2.2 ms in the others. Only the
last two rows compare the code.

**The WAL removed files that it needed a moment later.** The slowest shard's checkpoint releases many files
at once. Four were kept, and 30 to 90 MB were removed and then zero-filled again. A discard held the device's
only queue for 2.5 to 4 ms, for all nodes. In the quiet run, slow WAL commits covered 74% of the slow appends,
and 8 of the 14 longest episodes had such discards. With all files recycled, they covered none. The cost is
that the WAL stays at its peak size, about twice the write cache.

**Deletion has the same effect,** about 0.25 ms for each megabyte. Space is now freed 2 MiB at a time instead
of 16. That change's own gain was not measured, because `freight` deletes little.

**The guess about flushes was wrong.** Six threads wrote and synced 12 KiB in a loop, two runs of 3 s each:

| Beside them | Sync p99, ms |
| --- | --- |
| Nothing | 2.0, 1.3 |
| Three paced flushes to new files, 114 MB/s | 1.3, 1.5 |
| The same to preallocated files; over existing blocks | 1.5, 1.2; 1.4, 1.2 |
| The same, and each 4 MB file is then removed | 2.9, 2.1 |

**What remained** was the production thread, which was 6 to 18 ms late 64 times in the last run, and covered
83% of the slow appends.
