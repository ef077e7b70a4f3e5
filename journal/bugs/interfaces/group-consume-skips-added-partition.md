# `consume --group --from end` skips an added partition's first records

**Found by** the independent test of the clients.

**Symptom.** The command never printed the records that a partition got in the 5 s before its assignment. Without `--group` it printed all.

**Cause.** `--from end` applied to each partition without a committed offset, also to one that did not exist when the command started.

**Fix.** The member knows the partition count at its start, and reads later partitions from their first record. A member that starts after the addition still begins at the end, as it asked to.

**Cost.** None.

**Test.** `test_group_that_starts_at_the_end_reads_a_whole_added_partition` in `tests/operations/test_command_outcomes.py`.
