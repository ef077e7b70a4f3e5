# The completion of transactions overwrote, hid or split too much

**Found by** a model-written tester, in the fix of [split transactions](promotion-splits-transaction.md).

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `promotion_overwrites_without_split_transaction` | Plain records followed a conflicting one | `has_transactions` covered the whole tail, so an earlier promotion's transaction counted as split | It covers the pending offsets, or else the last promoted ones, which must have entered in this promotion. |
| `repeated_promotion_hides_overwritten_conflict` | The repetition of an interrupted request reported `promoted` | Only the dead coordinator knew the conflict | The shard's record of the promotion has it, from protocol version 7. |
| `retried_promotion_splits_transaction` | A repetition ended `partial`, with half of a transaction | A partition of the first attempt entered between the check and the refusal's fence | The repetition first fences the principal's unfinished attempt, and checks again. |

Those fixes left cases, so [stored ends](resumed-promotion-counts-earlier-transaction.md) have replaced the first and the third.

**Tests.** `test_transaction_of_an_earlier_promotion_excuses_no_conflict`, and `transactions::promotions` in the simulator.

**Cost.** A repeated report has the reason, but not the conflicting keys. Not measured.
