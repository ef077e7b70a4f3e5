# Python: a following replay never read added partitions

**Found by** the independent test of stock clients.

**Symptom.** After partitions were added, `replay_records(follow=True)` omitted 100 of 200 later records, without an error.

**Cause.** It assigned the partitions once.

**Fix.** Unless `partitions` is given, it asks for Metadata every 5 s, and reads each new partition from offset 0.

**Test.** `pytest::test_following_replay_reads_added_partitions`.

**Cost.** One Metadata request every 5 s, which delays records by up to 1 s if it gets no answer.
