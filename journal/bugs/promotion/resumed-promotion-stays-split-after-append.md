# A resumed promotion stayed split after an append

**Found by** a model-written tester of the fixes: `resumed_promotion_stays_split_after_append`. Release 0.4 fails there too.

**Symptom.** A promotion's node died after a part of a transaction had entered, and both the parent and the fork were written before the repetition. It stayed `partial`, and the parent kept that part.

**Cause.** Nothing stored where the first attempt was to end, so the completion was refused once the fork had later records.

**Fix and cost.** The catalog [stores those ends](resumed-promotion-counts-earlier-transaction.md).

**Test.** `repetition_finishes_a_transaction_although_the_fork_has_later_records`.
