# A repetition guessed whether a transaction had partly entered

**Found by** model-written testers of the fixes.

| Script | Symptom |
| --- | --- |
| `resumed_promotion_counts_earlier_transaction` | A repetition overwrote a conflict, although no transaction was split. A fix after release 0.4 caused it. |
| `resumed_promotion_stays_split_after_append` | The parent kept half of a transaction if the fork was written before the repetition. |
| `concurrent_promotions_split_transaction` | Two concurrent requests both answered `partial`, with half of a transaction. |
| The rest of `repeated_promotion_hides_overwritten_conflict` | A repetition without the request ID answered `promoted` after a conflict. |
| The rest of `retried_promotion_splits_transaction` | The same split as the third, by another principal's request. |

**Cause.** Each request inferred from the logs and from two counts whether a transaction was split. The logs do not show which promotion took a partition's last records,
nor where an interrupted one was to end. A refusal's fence could split a transaction after that inference.

**Fix.** The catalog's record of a start has the own end of each partition with pending transactions. They are split exactly if some of those ends are reached and others are not.
Each request tests that before its check and after its fence, and promotes the rest: with the check, and without it only where it fails. If that does not succeed, the answer is `incomplete`.
A start with other ends must name the previous start, after it has seen those ends reached, or has fenced them and seen none reached. So one set of ends is enough.

The start of a completion ignores that its request ID is closed, since a refusal closes the request before its fence. It is still refused if the request is late, and is authorized again.

The catalog also records that a promotion had a conflict, and each request without further records reports it. Such a conflict no longer stops the request: before,
a partial promotion that had overwritten a record could not be finished even with the check `none`.

**Not built.** The exception in the guarantees remains, since a producer is never blocked and a partition cannot be withdrawn. Promoting within a transaction of the parent
would remove it, and needs a coordinator for each promotion. The unit is all partitions with pending transactions, also if no single transaction spans them.
Below protocol version 7, only the request that started finishes its transactions.

**Tests.** `transactions::promotions` in the simulator moves a pause of the coordinator, or a second request, through all steps. It replaces a pytest whose triggers were races.

**Cost.** Each promotion takes one more query of the catalog, and one of the leaders if the fork has promoted transactions. The catalog keeps 12 bytes for each such partition. Not measured.
