# `consume` aborted when retention passed its position

**Found by** a review of the tools.

**Symptom.** It exited with 1 after 1,800 of 10,000 records.

**Cause.** Only a group member had a reset policy.

**Fix.** It warns and continues at the partition's start, if a confirmed description shows that the name is still the same log. It
also reads a stopped fork's other partitions before it reports the end of one.

**Tests.** `pytest::test_until_end_continues_after_deleted_records_and_fails`.

**Cost.** None.
