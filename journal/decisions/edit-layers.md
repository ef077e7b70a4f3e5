# Where the edits of a fork are stored

## Problem

To change one past event, an agent forked before it and copied all later input by hand. At 1.5 GB/s, 20 minutes are 1.8 TB.

## Options

| Option | Assessment |
| --- | --- |
| The records in the fork's descriptor | Not measured. One entry would create the fork, but every node would cache up to 1 MiB for each fork, and reads, searches and time lookups would each need a third kind of location. |
| A hidden continuous fork, of which the visible one is a child | Not measured; this was the first design. The hidden fork needs a name, a quota slot and audit events. The visible fork would name it as its parent, so diffs, access checks, trees and depths would each need an exception. |
| A merge list under a reserved ID | Chosen. The reservation is 16 bytes in the catalog. The fork is its parent's direct child, and pins, quotas, replay nodes and uploads treat the layer as they treat a dropped continuous ancestor. |

The layer's batches travel in ordinary append entries, each with its position. So admission, disk budgets and tail quotas apply unchanged.
A batch names the layer's end before it, which makes a retry harmless.

## What the first design had missed

- **A forced recovery would have undone edits silently.** It assumes that a merge's own records follow all of the parent's surviving
  ones, and so it kept a fork whose merge list was lost. Descriptors now list their layers, and such a fork is dropped.
- **Stops go by ID.** A continuous fork's first merge stands for it in a stop, so the layer is in every partition of such a fork, edited or
  not. A creation is repeated if a stop has passed the layer's ID meanwhile.
- **Promotion compares the fork's offsets with the parent's,** and an insertion shifts them. A fork with edits is not promotable at all.
- **A group can lack an offset in a partition that was idle at the branch point.** With `auto.offset.reset=latest`, its rerun would skip
  all input there. It now starts at that partition's start, which can repeat old records but skips none.
- **Compaction was built beside it.** An omission below the horizon left its key without the earlier value, and a rerun's input, whose fork point is the
  present, passed the check of fork points although records since the branch point were gone. Both are refused.

A replacement keeps the fields that its edit lacks. Otherwise the common edit, a new value, would remove the record's key.

## Measurements

[The manual](../measurements/earlier-performance.md#reruns-keyed-appends-and-queries) has a release build: 10,000 times the history adds at most 9 ms to a median. The rest is from the first version.

Medians on three local nodes with the debug build, on a machine with a load of 55 to 185 on 32 cores. Each is of 5 rerun branches with one replaced record. The slowest took 56 ms.

| Partitions | Records | HTTP | MCP | Python | CLI |
| --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 18 ms | 24 ms | 18 ms | 33 ms |
| 1 | 400,000 | 28 ms | 29 ms | 24 ms | 34 ms |
| 2,000 | 10,000 | 30 ms | 34 ms | 29 ms | 35 ms |
| 2,000 | 400,000 | 30 ms | 38 ms | 32 ms | 38 ms |

With 5 million records in 12 partitions, they were 25, 28, 60 and 33 ms, and the slowest took 132 ms.
