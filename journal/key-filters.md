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

The command and the machine are in [the HTTP API's page](../docs/http-api.md#measured-times). The first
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

## What still misses the goal

- A first search of uncompressed history is 13 times faster than a replay, not 20. It reads a root and an
  index group for each chunk, so larger chunks should gain more; that was not measured.
- A first search of compressed history is no faster than a replay. One compressed batch is enough to leave
  its block without a stored filter. Building filters in the background as fork work, and storing them
  beside the segment, would mend that; it was not built.
- Records in the write cache have no filter. They were 15% of the Zstandard partition, which limits its
  later searches to 6 times.
