# A copy of a cut-over copy was forked within a transaction

**Found by** a model-written tester: `cut_over_source_hides_transactions`. Also in release 0.4.0.

**Symptom.** While the last link lagged, a fork at the end had 1 of a transaction's 2 records.

**Cause.** The copier ignored the origin of a source partition whose link was cut over.

**Fix.** The end of that partition's copied transactions is final, so the process stores it, and batches below it count as transactional.

**Test.** `test_copy_of_a_cut_over_copy_is_forked_only_with_whole_transactions`.

**Cost.** The source is described after each fetch below that end. Not measured.
