# A refused request stored a conflict that never existed

**Found by** a model-written tester: `refused_promotion_stores_false_conflict`. A regression of the [stored conflict](resumed-promotion-counts-earlier-transaction.md).

**Symptom.** One request promoted a transaction while another was refused for its `expected_record_count`. The first, and each repetition, answered `promoted_with_conflict`.

**Cause.** The refusal fences the other attempts. A fenced partition has a `reason`, like one whose check has failed, and kept it after the rest of the transaction had entered.

**Fix.** A fence's reason ends once the partition is promoted, and a fenced attempt to finish a transaction records no overwrite. The coordinator knows a fence by the message of
`AppendError::PromotionFenced`, which leaders of release 0.4 send too.

**Test.** `refused_concurrent_request_is_no_conflict`.

**Cost.** None.
