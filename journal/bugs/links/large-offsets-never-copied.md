# Group offsets above 64 MiB were never copied

**Found by** a model-written tester, also in release 0.4.0: `large_group_offsets_never_copied`.

**Symptom.** No group got an offset, the status was healthy, and a cut-over timed out.

**Cause.** One request had all groups, and the target closed the connection at its size.

**Fix.** A round sends whole groups in requests of about 4 MiB.

One group above 64 MiB still failed. A group above 48 MiB is now sent in parts, each of which replaces the offsets in one range of partitions. That needs protocol version 7.
The link's client accepts a response of 256 MiB, which bounds a group. [The status shows](failing-offset-rounds-only-logged.md) that error.

**Tests.** `large_offsets_are_sent_in_several_requests_of_whole_groups`, `parts_of_a_large_group_cover_each_topic_only_with_one_of_its_offsets`, `test_group_above_64_mib_is_copied`.

**Cost.** Such a group's offsets can be of two rounds, none of which passes a record that was not copied.
