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

`benchmarks/measure_replay.py --set fork_threads=4 --topics many-1k --seconds 1.5`, without LTO, on a 32-core host with a load of 30 to 60. No quiet machine was available.

| Three alternating runs, at protocol version 5 | MB/s a core | MB/s | Direct reads into huge pages, MB/s |
| --- | --- | --- | --- |
| `832f1737` | 676, 510, 737 | 1,036, 724, 1,327 | 2,459, 1,659, 2,905 |
| `2b1d449d` | 1,313, 1,411, 1,307 | 1,619, 2,041, 1,955 | 1,601, 2,089, 2,352 |

On `c8028d60`, whose read path is the same, three runs at a load of 80 gave 1,535, 1,378 and 1,515 MB/s a core, so the host decides whether the goal of 1.5 GB/s a core is met. That of 90% of the direct reads is met in two runs, but other work shared the disk.

An earlier build read an entry's table of blocks again for each read. With temporary switches it gave these, in one run each:

| All changes | Without merging | Without the ring | Pooled, in small pages | `832f1737` |
| --- | --- | --- | --- | --- |
| 937; 1,089 and 1,071 at other times | 907 | 952 | 995 | 593 |

So these runs do not separate any one change from the noise, and **the expected gain of huge pages over a pool of small ones did not show.** Caching the tables halves the disk reads of
merged entries, and is the only change to this path between that build and `2b1d449d`. A storage node went from 448 to 886 MB/s a core, in one run each, with a busier disk in the first.

The earlier build's profile had 50% in the kernel, 14% in the checksum, which is the first to touch the bytes, and a flat 32% in other user code. Next to try: responses that
end at an entry's boundary, so that a fetch takes one disk read instead of two.
