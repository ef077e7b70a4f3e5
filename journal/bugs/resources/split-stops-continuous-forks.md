# A split's temporary copies stopped all continuous forks

**Found by** a model-written tester: `split_stops_continuous_forks`.

**Symptom.** A shard was split on disks that a forked topic filled to 27%. Every continuous fork stopped for good, although the pin budget had room before and after the split.

**Cause.** The copies took the forks' headroom, and appends meanwhile counted towards the stop. Between the import and the release, the forecast also counted each moved partition twice, and remembered that peak for 10 minutes.

**Fix.** Appends do not count while the budget would have room without the copies of splits whose parent is on this node, unless at most four reserves are free. A parent's moved logs are left out of the forecast.

**Test.** `copies_of_a_split_stop_no_continuous_fork`.

**Cost.** New forks and appends to forks are still refused while the copies take the headroom.

## A compaction's pending base

**Found by** reading the code for the same mistake.

**Symptom.** A pass over a large compacted topic stopped the continuous forks of another topic for good.

**Cause.** The base that it writes took the forks' headroom, and counted as held by forks, although its completion frees the input.

**Fix.** Appends do not count towards a stop while the budget would have room without the incomplete bases, under the same condition as for a split's copies.

**Test.** `a_pending_base_stops_no_continuous_fork`.

**Cost.** Not measured. For the seconds between a pass's completion and the deletion of its input, appends count again, as they do while retention's deletions are pending.
