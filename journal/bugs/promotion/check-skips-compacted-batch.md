# After a compaction pass, the check took a whole batch for the fork's own, or none of it

**Found by** a model-written tester, in release 0.4.0: `second_promotion_overwrites_conflict` and `own_promotion_counts_as_conflict`.

**Symptom.** A fork's second promotion overwrote a record of production that it had never seen, or reported its own promoted record as a conflict.

**Cause.** The check skipped a batch if its first offset lay in an earlier promotion. A base's batch has the records of any writers.

**Fix.** It compares each record's offset.

**Test.** `test_check_compares_each_record_of_a_compacted_batch`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_check_compares_each_record_of_a_compacted_batch` with release 0.4.

**Cost.** Not measured.
