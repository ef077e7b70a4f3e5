# How a diff by content bounds its memory

## Problem

After a rerun in which one output differed, the diff by offsets printed 126 KB: every record of the rerun is the fork's own.

## Options

| Option | Assessment |
| --- | --- |
| An edit script for each partition, as `diff` computes | Not measured. A rerun interleaves its input partitions differently, and producers spread records without a key at random, so equal outputs have another order and even other partitions. |
| Compare the n-th record of each key | Not measured. One inserted event would mark all later records of its key as changed. |
| Sort the digests on disk | Not measured. It needs temporary files and their budget on every node. |
| Cancel equal digests as both sides stream | Chosen. Memory follows the differences and the skew between the sides, not the number of records. |

The price is that a different order of one key's records is no difference. A query can compare the last value of each key.

A fork whose parent has moved on has as many differences as the parent has new records, so refusing above a limit would refuse a common
case. Instead, a pass that fills its memory gives up the highest quarter of its key hashes, and the next pass starts there.

## Measurements

Medians on three local nodes with the debug build, on a machine with a load of 55 to 185 on 32 cores. Each is of 3 diffs of one partition. The slowest took 750 ms.

| Records on each side | HTTP | MCP | Python | CLI |
| --- | --- | --- | --- | --- |
| 10,000 | 40 ms | 40 ms | 39 ms | 57 ms |
| 400,000 | 527 ms | 593 ms | 672 ms | 719 ms |
