# Branches and reruns skipped input

**Found by** a model-written tester, in release 0.4.0: `branch_skips_compacted_input`, `rerun_skips_input_of_uncommitted_partition`, `rerun_skips_topic_without_offsets` and
`rerun_skips_intermediate_partition`.

**Symptom.** A copied group got only the last update of each key, or started after deleted input. With `auto.offset.reset=latest`, it skipped every topic and
partition in which it had no offset at the branch point.

**Cause.** One check compared copied offsets with the start, and another the point's end with the horizon. Missing offsets were added after both, and only in
rerun topics in which the group had another offset.

**Fix.** One check compares the start and the horizon with each copied offset, and in a rerun topic with each partition's end at the point. A rerun's copied group
that asks for a partition without an offset gets its start, which needs protocol version 7. A rerun is refused if a pattern matches no group.

Storing the start for every group in every topic was not built. Each group would show lag in its own output for good, and the manual tells users to wait for a lag of 0.

**Test.** `tests/forks/test_complete_input.py`: `test_branch_point_is_refused_once_its_input_is_compacted` and `test_rerun_reads_each_partition_without_an_offset_from_its_start`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_branch_point_is_refused_once_its_input_is_compacted`, `test_rerun_reads_each_partition_without_an_offset_from_its_start` with release 0.4.

**Cost.** A group that lagged behind the horizon already at the branch point is refused too.
