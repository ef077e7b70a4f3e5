# A fork that raced a split had a part of a transaction

**Found by** a model-written tester, in release 0.4.0: `fork_tears_transaction_in_split`.

**Symptom.** A fork showed an open transaction's record in the partition that had just moved.

**Cause.** The creation took the shard IDs from one cluster map, and their split counts from a later one. The child was never asked, and its cuts were removed.

**Fix.** Both come from one map.

**Test.** `test_fork_during_a_split_has_no_record_of_an_open_transaction`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_fork_during_a_split_has_no_record_of_an_open_transaction` with release 0.4.

**Cost.** None.
