# A forced recovery succeeded, and left the parent of a new split frozen

**Found by** a model-written tester: `recovery_freezes_split_parent`.

**Symptom.** `cluster recover` exited with 0, and the moving partitions took no append until a second run.

**Cause.** The survivor creates a new shard's replica only once the controller works, so the recovery skipped the child. It froze the parent all the same.

**Fix.** If it has skipped a new shard without a majority, the command waits for that shard's replica and makes a second pass. It fails if none appears.

**Test.** `one_recovery_finishes_a_split_whose_child_has_no_surviving_replica_yet`.

**Cost.** Not measured.
