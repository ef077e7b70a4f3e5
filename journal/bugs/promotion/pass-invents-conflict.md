# A pass made a false conflict, and `skip_conflicts` dropped a record

**Found by** a model-written tester: `pass_invents_promotion_conflict`. A regression against release 0.4.0.

**Symptom.** A plain record lay within another producer's transaction that was open at the point of a fork with `history_ms`. After a pass it was a certain conflict, so the fork's record was skipped for good.

**Cause.** A base has no producer IDs, so each record within the transaction's offsets matched, unless the fork showed it. A fork shows nothing below its start.

**Fix.** Such a match gets the [refusal for unknown transactions](deleted-transaction-refuses-narrow-fork.md), which `skip_conflicts` does not override. In a topic, the record at the transaction's first offset stays a certain conflict.

**What remains.** The fork is refused, although it has no conflict.

**Test.** `test_pass_makes_no_certain_conflict_of_a_record_within_another_transaction`. `test_record_within_another_transaction_refuses_no_promotion_after_a_pass` is an expected failure.

**Cost.** A real conflict with such a record can no longer be skipped.
