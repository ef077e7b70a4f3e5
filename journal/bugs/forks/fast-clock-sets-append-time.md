# One fast clock set `LogAppendTime` a minute ahead

**Found by** a model-written tester, in release 0.4.0: `fast_clock_cuts_fork_by_time`.

**Symptom.** The partitions that the node led had timestamps 60 s ahead, and a fork at `-1s` lacked their records.

**Cause.** Records were stamped with the upper bound that dates what can expire.

**Fix.** They get the cluster's present time, which a fork's relative time uses too.

**Test.** `test_one_fast_clock_does_not_set_the_log_append_time`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_one_fast_clock_does_not_set_the_log_append_time` with release 0.4.

**Cost.** Not measured.
