# A fast clock made a topic forget its earlier partition counts

**Found by** the independent check's fault `shift_clock`.

**Symptom.** One node's clock was two hours ahead during a rolling restart, while a topic gained partitions. Retries of keyed HTTP appends were stored again, in other partitions.

**Cause.** `AddPartitions` had one time, both to date the change and to discard the counts of over an hour ago. That time is the later of two live clocks, which is safe only for dating.

**Fix.** The command also has the cluster's expiry time. A retry selects the counts by that time too, and searches all of them until it is known.
A change of the partitioner had the opposite error: the earlier of two clocks dated it, so it soon counted as old. The later one now does.

**Test.** `test_retry_finds_its_partition_after_a_change_under_a_wrong_clock`. The selection by a node that has just started has no test.
