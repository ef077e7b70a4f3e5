# Committed reads, and transactions in forks

## Problem

A fork point can lie inside a transaction. The fork then has records whose marker never arrives, so its committed readers would wait forever.
Kafka's clients also cannot be told that such a transaction is aborted: they drop a producer's records until its next abort marker, and so would
drop that producer's next transaction in the fork. [The internals page](../../docs/internals/committed-reads.md) has the result.

## Decisions

The rejected options were reasoned about, and not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who removes aborted records | The node, in the read plan that all interfaces share | Kafka's list of aborted transactions. It fails at a fork point, and each of HTTP, search, SQL, promotion and compaction would need its own filter. |
| What the index has | Aborted transactions, and the open ones at the start of each section | All transactions. A fork point would need no read, but memory and checkpoints would grow with each commit. |
| When a past fork point finds its open transactions | At the creation, into the descriptor | At the first read. That needs an open list in each chunk, and a cache on each node, and the records may be compacted by then. |
| The fork point at the end | The end, with cuts | The last stable offset. One long transaction would hide later commits and plain records that were acknowledged before the creation. |
| Whole transactions across partitions | Rounds that fix the decided transactions before the offsets are read | Blocking commits meanwhile, which lets forks delay their parent. Asking each coordinator for all its IDs, which grows with the cluster's producers. |
| Whole transactions at offsets or a time | No: each partition follows its markers | Moving the fork points. The user has named them, and branch points give a consistent past. |
| Promotion with an open transaction in the fork | Refused | Aborting it, which would discard records that the producer is about to commit. |

## Planted bugs
