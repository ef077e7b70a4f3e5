# Metadata at full scale

A node holds 6.5 TB of a day's history and about 500,000 idle tails, and the catalog holds 30,000
forks of 2,000 partitions. Every method of a shard runs on the production thread, where 1 ms is a
long stall, and the catalog's goal is 300 MB.

`crates/core/examples/measure_metadata` generates this metadata without its data. "Before" is
commit 76da7c4 and "after" is 67fbfc4. Shard figures are the range of the medians of three
alternating runs; catalog figures are of one run each. The 32-core host had a load average of 12 to
44 from other work, so times vary by a factor of two and single calls were preempted for several
milliseconds. "Heap" is the requested bytes, counted by a wrapper around mimalloc. The generated
batches have a header and one record, so real checkpoints have about 2 more bytes for each chunk.
The checkpoint files were freshly compacted; with deltas they can be twice as large.

## A day of history

24 shards of 4 partitions. Times are for one shard, with cold processor caches.

| | 32 MiB before | 32 MiB after | 8 MiB before | 8 MiB after |
| --- | --- | --- | --- | --- |
| Chunks on the node | 775,000 | | 3,100,000 | |
| Heap while running | 50 MB | 50 MB | 200 MB | 200 MB |
| Resident 3 s after a restart | not measured | 61 MB | not measured | 199 MB |
| Checkpoint files | 29 MB | 29 MB | 119 MB | 119 MB |
| Restart of all shards, one thread | 0.3–0.6 s | 0.4–0.6 s | 1.6–2.0 s | 1.0–2.3 s |
| Incremental checkpoint, in memory | 3–4 µs | 4–5 µs | 5–6 µs | 3–5 µs |
| The same, written and synced | 0.8–1.6 ms | 0.8–1.1 ms | 0.7–4.2 ms | 1.0–4.8 ms |
| Compaction, in the background | 12–23 ms | 15–28 ms | 44–82 ms | 63–161 ms |
| Fork points at the end | 1 µs | 1 µs | 1 µs | 1 µs |
| Fork points by timestamp | 62–97 µs | 17–20 µs | 212–305 µs | 22–29 µs |
| Disk budget scan | 65–146 µs | 11–13 µs | 272–327 µs | 12–18 µs |
| Retention inspection | 67–105 µs | 7–12 µs | 218–229 µs | 12–14 µs |
| Collection pass, the day pinned | 51–85 µs | 1 µs | 199–214 µs | 1 µs |
| Deleting the oldest segment | 59–94 µs | 13–16 µs | 254–340 µs | 14–19 µs |
| Listing a pinned day for fork usage | 80–113 µs | 7–11 µs | 297–306 µs | 19–32 µs |
| Deleting the whole day | one entry of 3–4 ms | 32 of 0.15 ms | one of 13–21 ms | 127 of 0.15 ms |

The linear scans were shorter than expected, but the disk budget ran one for each of 24 shards twice
a second, and the default retention is seven days.

- **Pages of 128 chunks with a summary (chosen).** They gave the gains in timestamp forks, the disk
  budget, retention and front deletion. A scan still grows with history, at 1/128 of the rate. A
  page has no holes, so skipping one cannot hide a deleted range.
- **Running totals and maxima with binary search (not measured).** One record with a far-future
  timestamp would defeat the search for all later chunks, a hole would invalidate the totals, and a
  flat list would still be copied to grow or shrink.
- **The collection pass** looks up the gaps between pins instead of testing each chunk.
- **One entry deletes at most 1,024 chunks and producers,** and the collector repeats it.
- **Listing held chunks** first became slower with pages (1.4 ms). It now shares the pages, and
  another thread iterates. The scrubber lists segments 4,096 at a time (60 µs instead of 360 µs).
- **Encoding pages by column (not measured)** might save 30 of 65 bytes for each chunk. 200 MB for
  6.5 TB does not justify it.

## Sealing and eviction

A segment of 32,000 one-record batches, with 10,000 producers in each of 4 logs:

| | Before | After |
| --- | --- | --- |
| Apply, for each batch | 0.33–0.37 µs | 0.31–0.44 µs |
| `take_checkpoint` | 0.9–1.2 ms | 0.07–0.13 ms |
| `evict_batches` | 1.5–1.9 ms | 1 µs, and 1.5–2.3 ms to drop its result |
| Looking for idle producers | 57–109 µs | 3 µs |

Sealing cloned each batch and visited each producer. Now a log keeps the summary of its open chunk
and the IDs of its changed producers, and the seal moves the list into one shared segment. Eviction
returns whole segments; freeing them is as slow as before, and only helps if the caller does it on
another thread. A seal with 32,000 changed producers still takes 3 to 6 ms.

## Idle tails

500,000 tails, each with one chunk, one producer and two batches; 3 for each fork and shard.

| | Before | After |
| --- | --- | --- |
| Heap for each tail, after a restart | 284 bytes | 142 bytes |
| The same while running, 1,000 tails a seal | 286 bytes | 167 bytes |
| Peak resident memory of a restart | 197 MB | 105–111 MB |
| Checkpoint files | 59 MB | 59 MB |
| Restart | 0.8–1.2 s | 1.2–1.9 s |
| Apply, for each batch | 0.33–0.40 µs | 0.44–0.75 µs |
| `take_checkpoint`, 1,000 tails | 0.4–0.5 ms | 0.3–0.6 ms |
| `take_checkpoint`, 5,000 tails | 3.4–5.1 ms | 2.2–4.0 ms |
| Dropping 255 tails | 0.08–0.10 ms | 0.15–0.23 ms |

A clean log with at most 8 chunks and 4 producers is packed as varints, and a read unpacks a copy.
Each later update of the shard packs one log, so the seal does not pay for it; the running figure
includes each shard's last seal, which is not packed yet. Packing halves the memory, and costs time
in apply, restart and drops.

Sealing costs about 0.5 µs for each changed log, and that did not yield: serializing into a stack
buffer first gave 0.35–0.43 ms against 0.28–0.37 ms without, and was reverted. So the count must be
bounded instead. `Shard::is_checkpoint_due` is true at 512 changed logs (0.29 ms), for the Raft host
to propose a checkpoint early. The extra, smaller segments under a fork storm are not measured.

## The catalog

30,000 forks, at 500 a minute, of a 30-day-old topic that keeps one day, takes 1.5 million records a
second over 2,000 skewed partitions, and advances its start every 2 s. Every fork covers all
partitions, which is five times the expected share. "Mixed" is a third at the end, a sixth by
timestamp, a sixth with a history limit, and a third children of forks with 1,550 tails each. Each
cell is before → after.

| Forks | Heap, MB | Checkpoint, MB | Restart, s | Its peak, MB | Resident 3 s later, MB | Pin table, s |
| --- | --- | --- | --- | --- | --- | --- |
| At the end | 344 → 171 | 629 → 155 | 4.2 → 0.2 | 1,889 → 517 | 209 | 0.9 → 0.6 |
| At random timestamps | 344 → 259 | 629 → 246 | 3.1 → 1.3 | 1,889 → 786 | 301 | 0.8 → 0.7 |
| With 2 hours of history | 627 → 284 | 629 → 274 | 2.9 → 2.1 | 1,898 → 878 | 344 | 0.6 → 0.7 |
| Mixed | 755 → 288 | 845 → 275 | 4.6 → 0.4 | 2,565 → 874 | 330 | 1.4 → 1.0 |
| 300,000 of one partition | 259 → 229 | 44 → 43 | 0.7 → 2.3 | 312 → 264 | 230 | 0.03 → 0.04 |

The restart times are dominated by the other load on the host: the last row took 1.5 and 2.1 s in
another pair of runs.

The guess of 2 to 4 bytes for a fork point was wrong: old, skewed partitions differ by 2^36, which
took 5. The checkpoint also repeated the starts that memory shared, and forks with a history limit
shared nothing.

- **Baselines (chosen).** A column stores its bit-packed differences from the closest of the
  parent's baselines and the topic's 8 newest. It becomes a baseline itself if that does not halve
  its width, at most once in 4 forks. The checkpoint stores each baseline once. With bit packing
  and tail offsets relative to the row's end, this gave all of the gain but the next item's; the
  three were not measured apart. Catalog apply rose from 16 µs to 110–130 µs for 2,000 partitions,
  `PrefixTable::new` fell from 55 µs to 22 µs, and a descriptor on the wire carries its baselines
  (22 KB instead of 20 KB).
- **Tail counts relative to their mean** took the mixed heap from 303 to 288 MB.
- **Differences from the previous fork (not measured)** would be smaller, but a read would climb a
  chain, and a dropped fork could not be freed.

What remains:

- The heap meets the goal in every case. Resident memory is up to 15% over it in three.
- A restart peaked at three times the checkpoint. That is [since fixed](../decisions/memory-limit.md#checkpoints).
- The pin table takes 10 to 17 ns for each fork and partition. Reading extents straight from the
  columns only made up for the slower decoding. While retention advances, it is rebuilt every 6 to
  10 s, which is a tenth of a background thread.
