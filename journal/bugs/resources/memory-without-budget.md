# Some memory has no budget, and one table has a fixed size (open)

**Found by** model-written stress tests, and listed by the audit of 0.4.0. [Wide fetches](wide-fetches-exceed-memory.md), [wide offset requests](offset-requests-memory.md) and [unread responses](unread-responses-memory.md) are fixed.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| `wide_forks_exceed_memory`: written forks of 2,000 partitions pass a small node's limit by 8%, and are refused after about 200 | Every tail stays in memory, and the program's 40 MB of pages do not count for a refusal | Page idle tails out |
| `production_connections_exceed_memory`: 8,000 connections with partial requests take a node of 256 MiB to 426 MiB | A production connection and its request of up to 32 KiB reserve nothing | Refuse new connections while the memory is exhausted. Forks can exhaust it, so production needs a share of its own first |
| `wide_topic_exceeds_memory`: small appends to 100,000 partitions pass the limit | Written partitions have no budget, and [their chunks are never merged](checkpoints-fragment-logs.md) | Merge them, or page their summaries out |
| Beyond 4,096 transactional IDs in a shard, or 1,024 of agents, an idle producer is evicted and must be replaced | The table's size is a constant | Size it by memory |

## Written wide forks

The jump of 35 to 60 MiB near 116 forks no longer shows since [new tails count towards a checkpoint](checkpoints-fragment-logs.md). In three runs of up to 211 forks, the resident peak was
275 to 277 MiB, but anonymous memory, sampled every 10 ms, peaked at 233 to 235. So the excess consists of pages that the kernel can reclaim.

- A reservation for each tail was not built. The refusal already comes in time for the anonymous memory.
- Counting the program's pages would pass the script, but refuse forks at about half their present number. That was [undone before](../../decisions/memory-limit.md).
- A permit for each compaction of a checkpoint file was written for the jump, and removed when the jump had gone without it. One run with it peaked at 285 MiB.
