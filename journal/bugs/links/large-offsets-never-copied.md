# Group offsets above 64 MiB were never copied

**Found by** a model-written tester, also in release 0.4.0: `large_group_offsets_never_copied`.

**Symptom.** No group got an offset, the status was healthy, and a cut-over timed out.

**Cause.** One request had all groups, and the target closed the connection at its size.

**Fix.** A round sends whole groups in requests of about 4 MiB.

**What remains.** One group above 64 MiB still fails. [The status shows that](failing-offset-rounds-only-logged.md).

**Test.** `large_offsets_are_sent_in_several_requests_of_whole_groups`.

**Cost.** None.
