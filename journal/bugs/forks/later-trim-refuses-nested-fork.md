# A later trim of the topic refused an exact fork of a fork by time

**Found by** a model-written tester: `nested_fork_by_time_refused_after_later_trim`. A regression of the [refusal among deleted records](fork-by-time-passes-marker.md).

**Symptom.** A fork had a partition without a record before some time. Once the topic's retention passed that time, a fork of the fork at that time was refused for good.

**Cause.** The refusal used the time up to which the topic has deleted records now, since the fork did not store the time of its creation's trim.

**Fix.** The descriptor stores the highest such time of its partitions, and a fork of a fork gets its parent's. This needs protocol version 7.

**What remains.** The topic's present time still applies to an earlier fork, and to one whose start the catalog raised because a trim ran during its creation.
Nothing has stored the time of those trims, so the same state can follow the deletion of a record from after the requested time, where the fork would be wrong.

**Tests.** `test_later_trim_refuses_no_fork_before_the_first_record_of_a_fork`. `test_later_trim_refuses_no_fork_of_a_fork_of_release_0_4` is an expected failure.

**Cost.** 16 bytes of memory for each descriptor, and about 20 in its entry if the fork lacks its topic's first offsets. Not measured.
