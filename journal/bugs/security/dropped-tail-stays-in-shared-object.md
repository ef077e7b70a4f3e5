# A dropped fork's records stayed in an object that another fork shares

**Found by** the audit of 0.4.0.

**Symptom.** The records stayed in the store for as long as any other fork of that object lived.

**Cause.** Small tails of different forks share an object, which is deleted only with its last chunk.

**Fix.** A sweep knows each object's length. If the resident chunks of forks, bases or dropped topics are shorter than their object, the leader reads and verifies them,
uploads them as a new object, and commits that once another node has found it. The old object then has its usual grace period.

One object for each fork was rejected, by calculation: 10,000 written forks would take 10,000 uploads for each segment, ahead of production's.

The audit's other case is that of [orphaned blobs](orphaned-blobs-outlive-erasure.md).

**Test.** `the_tail_of_a_dropped_fork_leaves_an_object_that_it_shares`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `the_tail_of_a_dropped_fork_leaves_an_object_that_it_shares` with the fix disabled.

**Cost.** An object is copied at most once for each sweep. Not measured.
