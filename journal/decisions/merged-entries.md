# One entry for each shard and round

## Problem

At 50,000 one-record batches a second, the replication thread was 83-89% busy. Each batch was a Raft entry, which is cloned about ten times on its way through
`raft-rs`, the links and the WAL. Each append also reached its producer's state through a chain of about ten cache misses: 160 producers in 99 partitions take 10 MB.

## Options

| Option | Assessment |
| --- | --- |
| A new kind of entry that holds several commands | It works for every command, but needs a feature gate, and changes to blobs and to the promotion's scan. Not measured. |
| Production's threads fill a shared entry for each shard | It saves a copy, but needs a lock, and the header's length is unknown until the round. Not measured. |
| The host merges the staged appends into one command with many items | Chosen. A request for several partitions already has that form, so release 0.3 applies it, and nothing else changes. |

The merged command has the latest of the append times. An entry has at most 14 KiB, since one cached batch keeps all of it alive.
A fetch session's queue counts such an entry once; counting it for each batch would have ended the pushing of batches after 146 of them.

With several items in a command, their producers can be *preloaded*: each step of the lookup runs for up to 16 items, so that their cache misses overlap. It uses plain loads, and no prefetch instruction.

## Each alone

`forklog bench node-load --nodes 6 --records-per-s 50000 --generator-threads 8 --warmup-s 2 --phase-s 2 --set memory_limit_mb=512`, in tmpfs, with rounds of 2 ms.
The build had no LTO, and 24 reserved cores of a busy Xeon. Two alternating runs each:

| Variant | Replication, µs a record | All pools | p99, ms |
| --- | --- | --- | --- |
| One entry for each batch | 17.8, 16.6 | 79, 76 | 27, 18 |
| Merged | 16.6, 15.0 | 77, 72 | 22, 14 |
| Merged and preloaded | 14.3, 15.0 | 71, 73 | 15, 16 |

At 25,000 with unpaced rounds, both together gained nothing (33.8 µs before and after), since a round then had about one append for each shard.
