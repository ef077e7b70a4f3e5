# Key filters

## Problem

An agent wants one shipment's history. Filtering on the node saves the network, but still reads every
block: it took about as long as a replay (the header column below). The goal was 20 times faster than a
replay, at little cost to production.

## Options

All three give each block a Bloom filter of 16 bits a key, and its lowest and highest timestamp. The
lowest makes `until` exact for unordered timestamps, which the index's maximum alone cannot.

| Option | Commit |
| --- | --- |
| At flush: every block's filter is in the index | `d16411c`, removed by `9da2183` |
| On first use: the first search reads the blocks, as fork work, and a cache keeps the filters | `9da2183` |
| Both: at flush for uncompressed blocks with records of 128 bytes or more, else on first use | `6b69e39`, kept |

The command and the machine are in [the HTTP API's page](../../docs/reference/http-api.md#measured-times). The first
two alternated twice; the third ran once, later. Milliseconds, for a partition of 200 MB:

| Codec | Option | First search | Later search | By header | Replay |
| --- | --- | --- | --- | --- | --- |
| None | At flush | 68, 65 | 20, 14 | 609, 604 | 814, 931 |
| | On first use | 703, 520 | 17, 23 | 580, 1,057 | 894, 1,517 |
| | Both | 75 | 28 | 695 | 1,008 |
| LZ4 | At flush | 47, 109 | 26, 25 | 511, 529 | 563, 579 |
| | On first use | 415, 459 | 19, 35 | 527, 748 | 576, 884 |
| | Both | 801 | 31 | 585 | 641 |
| Zstandard | At flush | 101, 118 | 44, 51 | 400, 395 | 273, 260 |
| | On first use | 382, 426 | 43, 48 | 341, 471 | 223, 401 |
| | Both | 742 | 59 | 480 | 350 |

With `segment_size_kb=170` the first uncompressed search took 103 and 93 ms at flush, 383 and 331 ms on
first use, and 190 ms with both, against replays of 623 to 780 ms.

## Cost to production

The servers' CPU for the preload did not tell the first two apart (15.6 and 17.3 s a GB at flush, 15.7
and 17.1 without). So a throwaway program timed the filter's code alone, on blocks of unique keys; the
best of 9 passes. Each of three replicas pays it.

| Codec | ms for each MB of records: 1,000-byte records | 128-byte records | Filter, in % of the stored bytes |
| --- | --- | --- | --- |
| None | 0.03 | 0.32 | 0.2 and 1.4 |
| LZ4 | 0.54 | 0.77 | 0.3 and 2.2 |
| Snappy | 0.74 | 0.98 | 0.3 and 2.2 |
| Zstandard | 0.91 | 1.29 | 0.6 and 3.7 |
| Gzip | 2.55 | 2.88 | 0.5 and 3.6 |

## Decision

The filter pays for itself at flush only where nothing is decompressed. At 300 MB/s it takes 1% of a core
on each node for uncompressed records, 27% for Zstandard and 76% for gzip, on the flush path. And a fork's
append of 2 KB can expand to 64 MiB, so an agent could stall production's flushes.

Building only on first use was the expected winner, since it costs production nothing. But its first
search is barely faster than a replay, and for most history the first search is the only one.

Production's cold reads load the same index, so a stored filter is limited to 1/128 of its block (0.8% of
the disk at most), and a block with more records than that allows gets none. Filters in memory take an
eighth of the replay cache's size, which is 2.5% of `memory_limit_mb`.

## Summary files

That left a first search of compressed history no faster than a replay. Decompression is its roofline: 200 MB take
108 ms of a core with LZ4 and 182 ms with Zstandard, against a goal of 32 and 18 ms. So neither a second fork thread nor
one copy fewer could close the gap. The work has to precede the search.

| Option | Verdict |
| --- | --- |
| The leader builds the missing filters after each flush, from the write cache, as fork work | Built. One replica pays, and nothing is read from disk. |
| All replicas do so | It would survive a change of leader, for three times the CPU. Not measured. |
| A pass over the segments on disk | It would catch up after any delay, but reads all compressed data again beside the WAL. Not measured. |
| Collect the keys while Produce validates a batch | No second decompression, but work and memory on production's thread. Not measured. |

Each stored filter carries its block's length and checksum, so the file needs no sync, repair or invalidation. Searches
also use the filters of sealed chunks that are still in the write cache.

The old and the new release build alternated three times. Three nodes with `memory_limit_mb=256` and
`segment_size_kb=4096` kept their data in RAM, on 20 cores with a load average of 60 to 75. confluent-kafka wrote 200,000
records of 1,000 hexadecimal digits with unique keys, and `forklog consume` replayed them. At idle priority, one search took up to
22 s there in either build, and the builder finished only 32 to 52 of 66 segments. So these runs gave the fork threads
normal priority. CPU is that of all three nodes, which use about 70 ms a second when idle. Milliseconds:

| Codec | Build | First search, CPU | First search, wall | Later search, CPU | Replay, CPU | Replay, wall |
| --- | --- | --- | --- | --- | --- | --- |
| None | Old | 61, 58, 76 | 258, 141, 155 | 12, 13, 11 | 556, 550, 692 | 2,258, 1,461, 1,546 |
| | New | 47, 62, 46 | 141, 155, 88 | 10, 13, 11 | 468, 608, 636 | 1,504, 1,819, 1,563 |
| LZ4 | Old | 753, 602, 655 | 2,605, 1,647, 1,733 | 11, 6, 8 | 544, 558, 507 | 1,952, 1,250, 1,384 |
| | New | 61, 60, 74 | 168, 187, 173 | 13, 18, 27 | 464, 421, 434 | 1,646, 1,588, 1,304 |
| Zstandard | Old | 375, 319, 351 | 645, 625, 437 | 202, 273, 220 | 144, 119, 135 | 767, 243, 441 |
| | New | 63, 60, 56 | 209, 198, 150 | 11, 12, 11 | 200, 177, 165 | 1,036, 897, 821 |

Most of the Zstandard partition was in the write cache. Writing all three partitions took 14.2, 15.0 and 16.4 s of CPU
before, and 15.2, 16.6 and 15.6 s after. The files took 1.0 MB for 66 segments. Their effect on production's
latency on a real disk was not measured.

Loading 16 chunks at once was a wrong guess. At idle priority, the benchmark's first uncompressed search then took 943,
487 and 85 ms, against 19, 29 and 83 ms before. Each read takes a blocking thread, and probably a new thread of idle
priority waits long on a busy machine. Five first searches of 100 MB for each value, in a `dev` build:

| Chunks at once | Wall | CPU |
| --- | --- | --- |
| 2 | 22, 58, 31, 23, 16 | 14, 12, 24, 24, 17 |
| 4, kept | 36, 18, 20, 16, 16 | 20, 10, 21, 19, 18 |
| 16 | 1,813, 27, 29, 17, 21 | 226, 24, 28, 21, 29 |

## What still misses the goal

- A first search takes 3 to 14 times less CPU than a replay, not 20. Its filters are only 0.4 to 0.8 MB, or under 1 ms
  of copying and checksums. But each chunk takes three to five opens and reads, each a round trip to a blocking
  thread. In a profile, three quarters of the fork threads' time was in the kernel, most often in context switches and wake-ups.
  Reads through io_uring would remove those; that was not built.
- Segments without a summary file are as slow as before: after a change of leader, or while the fork threads get no CPU.
