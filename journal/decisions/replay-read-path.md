# Replay from the disk

## Problem

A replay node served one-record batches from its disk at 0.6 to 0.8 GB/s a core. A trivial program that reads into a huge page and writes to a socket
reaches 2.3 to 2.4. The profile had three causes: direct reads into 4 KiB pages, two hand-offs to a blocking thread for each read, and the parsing and copying of each batch.
Throwaway patches showed 1.0 GB/s with a pool of huge pages that ignored the memory limit, and 1.3 with whole blocks that had the wrong epochs.

## Decisions

| Question | Chosen | Alternatives, not measured unless stated |
| --- | --- | --- |
| Buffers | Runs of 16 KiB units in huge pages, one for each block, filled by one vectored read | One slot of 1 MiB for each read, as in the patch: one cached block then keeps all eight. Size classes: each holds a partly used page, too much for a node of 64 MB. jemalloc's `thp:always` was measured earlier, without a gain. |
| The memory limit | A page is unmapped with its last buffer. Free units count as freed bytes, and are released with the allocator's. A page that this splits takes no new buffer. | A fixed arena could not shrink with the block cache. |
| Isolation | Fork threads have their own pool. Freeing is one atomic operation, since a production thread can drop a fork's buffer. | |
| Submission | One ring for each thread, with a task of the same pool for its completions. A short or failed read is repeated on a blocking thread. | One ring for the process would put production behind a lock of a thread with idle priority. |
| Epochs and shifted offsets | The cache [merges](compact-history.md) each block into one batch. A response then rewrites 16 bytes for each 122 KB, and sends the rest by reference. | A copy of each block with patched headers keeps the `memmove`. Two I/O vectors for each batch are 2,000 for each MB. Patching in place needs a block that no other fork is sending. |

Merging made a second kind of fetch result unnecessary. But a storage node has no cache in which to merge, so it gets only the buffers and the ring, and still parses and copies small batches.

## Measurements

One run each of `benchmarks/measure_replay.py --set fork_threads=4 --topics many-1k` on an overloaded host gave 586 MB/s a core before, and 1,089 after.
