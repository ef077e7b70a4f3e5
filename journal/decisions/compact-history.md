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

The shipment JSON of `benchmarks/measure_replay.py` takes 150 bytes a record in the store, and 147 on the wire with `--compression zstd`.
