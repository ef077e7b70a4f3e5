# A fork with `fork.partitions` was refused because of an emptied partition

**Found by** the independent check of the access fixes. A regression of the key search in every partition.

**Symptom.** Retention had emptied an excluded partition before the fork. Each promotion was refused: "the parent no longer has its offsets 0 to 0".

**Cause.** Such a partition has no fork point. Only a retained record from before the fork showed that the trimmed ones preceded it too.

**Fix.** A trim records the append time of the last record that it removes, or of that record's chunk. The search starts at the log's start if that time precedes the fork.
Ignoring trimmed records would miss conflicts, and recording fork points would make a creation depend on the leaders of excluded partitions.

**What remains.** A log that an earlier release trimmed has no such time until its next trim, so the check refuses as before.

**Test.** `check_passes_if_an_excluded_partition_has_lost_only_records_that_precede_the_fork`.

**Cost.** A trailing field in a log's checkpoint header, which older releases ignore, and one byte for each packed log.

**Fix to try,** for `old_trim_refuses_promotion`. Commit the present as an upper bound of that time, so that later forks pass. That would also refuse earlier forks by time of an idle partition.
Or mark the forks that protocol version 7 creates: a trim without a time precedes them, provided that no later trim, restore or link leaves the time unset. Neither was built.
