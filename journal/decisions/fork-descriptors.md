# Fork descriptors

**Problem.** 30,000 forks of up to 2,000 partitions, nested, dropped in any order, and some defined by a
timestamp that would take 2,000 cold reads to resolve.

## Ancestry

| Option | Assessment |
| --- | --- |
| A parent pointer, with dropped ancestors kept as tombstones | A rolling chain (fork, then drop the parent) keeps every tombstone, and both reads and pins climb the chain. Not measured. |
| Each descriptor lists the logs that it reads | Chosen. A drop removes one entry, and the pins are a union over live descriptors. |

A descriptor grows only with the (ancestor, partition) pairs that have records which it reads. The limit is
1 MiB. It is stored by column, each value in as few bytes as the column's range needs, so a constant column
is free and any partition is found without decoding the others.

## Timestamps

Resolving at creation would read a 128 KiB block for each partition: 256 MB for a wide fork, and about
430 MB/s at 100 wide forks a minute (computed, not measured). So a prefix stores the timestamp and bounds
from resident chunk summaries, and is resolved on first use. The records within the bounds are immutable,
so every replica finds the same offset at any time, and the fork pins at most one chunk too many.

Nesting needs no resolution either. The first record at or after T2, before the first at or after T1, is
the first at or after min(T1, T2). A partition with a tail is resolved already, since the first append
records the result.

## Pins

An incremental reference count for each range would hold 60 million entries. Instead the controller's leader
rebuilds a table from a snapshot, off its Raft task, only after a drop or an advance of a start, in at most a
tenth of one thread. A stale table is safe, since below a committed start the pinned set only shrinks.

## Leases

Renewing once half of a lease has passed lets a fork expire half a lease after its last use, which is not what
"dropped after this long without use" says. A renewal instead covers use for a tenth of the lease, and the
lease runs from the end of that. An idle fork lives 1 to 1.1 leases, plus a second; an active one costs ten
small commits for each lease.

## Reusing a name

A producer that outlives a drop and a re-creation sends a non-zero sequence to a log that has never seen it.
The first version answered OUT_OF_ORDER_SEQUENCE_NUMBER. The fork tree property test found that librdkafka
treats this as fatal. The next answer was UNKNOWN_PRODUCER_ID, which [could duplicate records](sequence-gaps.md).
