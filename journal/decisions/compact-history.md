# Compact history

## Problem

A JSON record took 1,038 bytes in its own batch, and 163 in a zstd batch of 128. Replay of 45 GB/s would have needed 134 TB of cache for each day, and as much in the store.
Segments must be identical on all replicas, and codecs differ between versions, so the two copies with one writer are compressed instead.

## Objects

An upload compresses each block alone with zstd level 1, decompresses it again, and compares it with the block's checksum. The chunk's identity, index and checksums do not change.
The header gains each block's stored length. The shard's state gains only their sum, which fits in a chunk's padding, so that a replica can still check an object's length before it evicts.
A reader whose index came from a cache must read the header once more; those lengths are cached. A feature gate keeps such objects from release 0.3.

One frame for a whole chunk would compress better, but a search reads single blocks. That was not measured.

## The replay cache

| Question | Chosen | Alternatives, none measured |
| --- | --- | --- |
| Unit | Each block alone, as it enters the cache. It keeps its offsets, so the leader's index and filters serve lookups by time and searches unchanged. | Merging a whole chunk gives larger batches, but a point read would wait for all of it. |
| Without `compression.type` | Batches with one codec are merged too. That saves only 6% of the bytes, but [all work for each batch](replay-read-path.md). | Compressing a block with a codec that some of its batches have would break a consumer that starts after those. |
| Lengths and checksums | A table at the start of each entry. A short entry is read whole. A long one takes a read of its table, which is cached. | An entry for each block needs 8 times the memory. |
| A crash or another `compression.type` | The codec is part of the key, and every read is verified. Entries of release 0.3 stay in use, unmerged. | |
| Producer IDs | Dropped. The two comparisons of a resend with a stored batch read the original from the store or a replica. | Caching both forms doubles the disk. |

A read cuts a merged batch at both ends. Without the cut at its start, a client could receive deleted records, or inherited ones at the offsets of a continuous fork's own.

Producers that use different codecs in one partition end each other's runs, so without `compression.type` such history merges little. The benchmark's history has one producer for each partition.

## Measurements

`benchmarks/measure_replay.py --set fork_threads=4`, without LTO, on a 32-core host with a load of 40 to 170, before the tables of blocks were cached.

| | Shipment JSON | Text | Goal |
| --- | --- | --- | --- |
| Bytes a record in a segment | 1,065 | Not measured | |
| In the store | 150 | 408 | 200 |
| On the wire, with `zstd` | 147 | 391 | 200 |
| Million records a second and core | 3.3, 3.5, 4.0 | 1.9 | 4 |
| One kcat reader, MB/s of records | 678, 604, 708; from a storage node 250, 240, 189 | Not measured | 600 |

The cache's files had 190 MB for 1.16 million such JSON records and an uncompressed topic of 20 MB. Many producers would add varied IDs and sequences to the store's blocks; that was not measured.

## Small caches

A miss decompresses a block, merges it, compresses it again if the topic says so, and writes it. With 100 MB of cache for 1 GB, and MinIO with 30 ms added, a node served 354 and
280 MB/s, at 227 and 187 MB/s a core. It read the store's bytes about once for each miss, and its four threads were not full. The guess is the cache's one writer, for which every miss waits: it created and
removed two files for each entry. Small caches now have larger regions, which was not measured by itself.

`freight` with three storage nodes, two replay nodes, 700 MB of history in a `file://` store, a phase of 10 s and a drain of 8 s, one run each:

| Cache | Replay, MB/s | Tasks done, refused and unfinished, of 84 |
| --- | --- | --- |
| Cold, the earlier build | 426 | 84, 0, 0 |
| A quarter, the earlier build | 236 | 58, 2, 24 |
| A quarter, `2b1d449d` | 340 | 2, 27, 55 |

[A later entry](cache-admission.md) has the causes. **That build did not serve the load from a small cache.** Why the later build replays more and finishes fewer tasks is not known. It finished none with a warm cache either,
and its idle polls got `NOT_LEADER_OR_FOLLOWER`, so that cause is not the cache's size. Next to try: keep a missed
entry in memory for its readers, and skip its write if the eviction policy would discard it anyway.
