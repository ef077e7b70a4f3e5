# The chunk cache of replay nodes

## Problem

Replay is 30 times ingest, so a replay node must fetch each byte once and then serve it from its own disk. Chunks range from
1 KB (most tails) to 64 MB, a disk can hold 8 TB, and the simulator must run the cache deterministically.

## Design

Options that are marked * were reasoned about, not measured.

| Question | Choice | Rejected |
| --- | --- | --- |
| Library | Our own, on `forklog_env` | A hybrid cache crate*: it would bring its own threads and I/O, which the simulator cannot drive |
| Layout | Log-structured regions, evicted whole | A file for each chunk*: an inode and an open for 1 KB. Sparse copies of segments*: a node needs only its partitions' share of each |
| Unit | A head (index, and the block of a short chunk) and parts of 1 MiB | Blocks*: 2.8 GB of metadata for 8 TB instead of 0.4 GB. Whole chunks*: 64 MB before the first record |
| Table | A B-tree | A hash table*: it stalls all readers when it grows |
| Restart | An appended table beside each region | A footer*: a kill loses the open region, which can be all of a small history |
| Key | A hash of the cluster's UID, the log's ID and the chunk's description, with its last append time | Shard, seal index and ordinal: a forced recovery or a restore reuses them |

Nothing is synced, because every read is verified. Blocks in a part start at page boundaries. So one `preadv` gives each its own
buffer, and a block in the memory cache does not keep 1 MiB alive.

## Eviction

A model compared the policies: 256 regions, a history of four times that, 64 interleaved scans, and the mean hit rate in percent of
three seeds. It is `crates/storage/examples/compare_eviction.rs` in `2ac6f14`, removed in `efafb31`. *Recent* is Zipf over a history
that grows at 1/30 of the read rate, and *sliding* is uniform over it. The *moving loop* fits the cache, and moves after 40 passes.

| Policy | Cyclic | Uniform | Zipf | Zipf and cyclic | Recent | Sliding | Moving loop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| FIFO | 0 | 25 | 59 | 29 | 57 | 25 | 97 |
| LRU | 0 | 25 | 62 | 32 | 58 | 24 | 97 |
| Random | 2 | 25 | 59 | 29 | 56 | 24 | 95 |
| Newest first | 23 | 25 | 65 | 48 | 11 | 3 | 0 |
| LFU with decay | 0 | 25 | 67 | 37 | 57 | 24 | 81 |
| LFU, admission factor 4, probation 1/16 | 0 | 25 | 65 | 46 | 47 | 23 | 75 |
| Factor 16, probation 1/16 | 23 | 25 | 65 | 48 | 36 | 19 | 69 |
| **Factor 16, probation 1/4** | 19 | 25 | 64 | 45 | 46 | 20 | 68 |
| Factor 16, probation 1/2 | 12 | 25 | 63 | 40 | 52 | 21 | 68 |

No policy wins everywhere. The chosen one has no collapse, and pays 12 points against LRU where recent history is read most.
Choosing between the two by set dueling might get both; it was not tried.

## Wrong guesses

- Random eviction and plain LFU were expected to survive a cyclic scan. With decay, a new region always outscores an old one that
  has not been read again yet, so LFU degenerates to FIFO.
- The model had no prefetching. On separate machines, a cache of a quarter of the history hit only 3 to 4%. Every region started
  as read once, so prefetched ones that nobody read kept their room for four capacities of misses. Now only a miss counts as a read, and
  a region's score shrinks with its removed entries. A test covers it. The [hit rate](../measurements/replay-measurements.md#the-final-series) then reached 18 and 21%.
