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

## What failed

- The first version refused a promotion only while a transaction was open. With `record_limits` from a description in mid-transaction, it then promoted the first
  records of one that had since committed. A second query now confirms that no log with transactions has grown.

## Cost without transactions

`forklog bench --profile cpu --warmup-s 3 --phase-s 8` ran alternately on `a58cf198` and on `7361495d`, which adds only transactions, at load averages of 38 to 279.
The servers used 1.34, 1.22 and 1.47 cores before, and 1.19, 1.29 and 1.24 after. That shows no cost, but cannot exclude one below about 15%.

## Planted bugs

Each bug was put into the server in turn, for `forklog-simulator 0..4 --generators transactions`. Those that few seeds found ran on `0..20`, and in the
scenarios. Without a bug, the same seeds pass.

| Bug | Seeds that fail | Scenarios |
| --- | --- | --- |
| An abort is not indexed | 4 of 4 | |
| An abort also hides the producer's earlier transactions | 4 of 4 | |
| Checkpoints lack the index | 4 of 4 | |
| The last stable offset follows the latest open transaction | 4 of 4 | |
| A continuous fork ignores its parent's open transactions | 4 of 4 | |
| It does not translate their offsets | 3 of 4 | |
| Reads ignore cuts | 4 of 4 | |
| A fork at an offset gets no cuts | 4 of 4 | |
| The coordinator ignores epochs | 4 of 4 | |
| A fork at the end takes each partition alone | 5 of 20 | None failed, so `fork_at_the_end_has_the_same_transactions_in_each_partition` was added. |
| A branch's offsets are not corrected | 2 of 20 | None failed, so `branch_during_commits_has_the_offset_of_its_last_transaction` was added. |
| A creation ignores decisions that have no marker yet | 0 of 20 | 3 fail. |
| A partition ignores epochs | 0 of 20 | 2 fail. |

The workload misses the last one, since its fenced producer writes before its successor has begun a transaction.
