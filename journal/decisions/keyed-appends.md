# How one append reaches many partitions once

## Problem

An append was one batch for one partition, so 3,000 records with different keys took 3,000 MCP calls and 24 s.

## Options

| Option | Assessment |
| --- | --- |
| The existing append, once for each partition | Not measured. It returns every offset. But 3,000 keys reach about 1,550 of 2,000 partitions, and each would take a Raft entry and hold an idempotency key for an hour. |
| One entry and one idempotency key for each shard | Chosen. It takes 48 of each on a small cluster. The key stores no offsets, so the reply has none. |

The key's digest is the same in all shards, so it stays valid in both halves of a shard that splits.

A retry can see another partition count or partitioner. The single-partition append fences each partition that an earlier attempt could have
selected, but here an earlier attempt can have stored a part. So the first attempt fixes the mapping: before any append, it commits a key
whose request digest includes the mapping to the shard of partition 0. A retry tries the recent mappings until that key accepts one. That
commit also refuses a reused key before any record is appended.

## Measurements

Medians on three local nodes with the debug build, on a machine with a load of 55 to 185 on 32 cores. Each is of 5 appends of 3,000 records to a fork. The slowest took 79 ms.

| Partitions | HTTP | MCP | Python |
| --- | --- | --- | --- |
| 1 | 19 ms | 41 ms | 22 ms |
| 2,000 | 29 ms | 65 ms | 39 ms |
