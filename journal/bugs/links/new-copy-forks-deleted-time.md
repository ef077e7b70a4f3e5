# A new copy created an empty fork at a time among its source's deleted records

**Found by** a model-written tester. It probably explains an earlier observation of an empty fork of a copy that was seconds old.

**Symptom.** The source refused `fork create --at=-6h`, since it had deleted the records of that time. For up to 2 s after its first records, the copy created that fork, without a record.

**Cause.** A copy has a gap below the first offset of its source. The check for deleted records looked at the log's start, which passes that gap only in the next retention pass.

**Fix.** While the start is below the first linked offset, a creation resolves its time at once, and counts the gap as deleted records. As before, only a time up to the first record is refused.
A first attempt changed only the check, and the test still failed: the creation left the time to the fork's first use.

**Test.** `test_new_copy_refuses_a_fork_at_a_time_that_its_source_has_deleted`. Without the fix it fails unless a retention pass precedes its request.

**Cost.** None.
