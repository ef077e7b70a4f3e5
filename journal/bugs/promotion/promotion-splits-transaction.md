# A promotion took half of a transaction

**Found by** a model-written tester, in release 0.4.0: `skipped_conflict_splits_transaction` and `partial_promotion_splits_transaction`.

**Symptom.** The parent had a transaction's credit without its debit, after `skip_conflicts`, or after a conflict that arrived between the appends to two partitions.

**Cause.** Records were skipped by key alone, and any conflict stopped the partitions that were not promoted yet.

**Fix.** A conflict in a partition where the fork has transactions refuses the promotion, also with `skip_conflicts`. Once such a partition has entered the parent,
the others enter without a check, and the report has the conflict. A later request does the same if the fork has no further record.

Promoting within a transaction of the parent would keep both promises. It needs a coordinator's state for each promotion, and was not built.

**Test.** `test_skip_conflicts_takes_no_part_of_a_transaction` and `test_late_conflict_splits_no_transaction`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_late_conflict_splits_no_transaction`, `test_skip_conflicts_takes_no_part_of_a_transaction` with release 0.4.

**Cost.** A record that arrives within that window is followed by the fork's, with the status `promoted_with_conflict`.
