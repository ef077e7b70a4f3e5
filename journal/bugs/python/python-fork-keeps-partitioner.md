# A fork's handle kept a replaced partitioner

**Found by** a model-written tester, with `python_fork_keeps_old_partitioner.py`.

**Symptom.** `append_record` and `append_records` of one handle put a key into two partitions.

**Cause.** A handle that is bound to a fork read its configs once. A fork that has inherited no partitioner follows its topic's.

**Fix.** Every handle reads them again after 5 s, at its next keyed record.

**Test.** `test_fork_handle_follows_the_partitioner_of_its_topic`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_fork_handle_follows_the_partitioner_of_its_topic` with the package of release 0.4.

**Cost.** One DescribeConfigs every 5 s for a fork with keyed appends, as for a topic. Not measured.
