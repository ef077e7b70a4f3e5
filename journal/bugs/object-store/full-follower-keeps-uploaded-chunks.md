# After an outage of the store, a full follower never caught up

**Found by** the independent test of [the fix that keeps folded chunks](space-recovery-frees-folded-chunks.md).

**Symptom.** The store refused writes until a follower's volume was full of chunks that waited for their upload. After its return, the other two nodes evicted, and the follower stayed full and out of sync, also after a restart. No record was lost.

**Cause.** A replica evicts a chunk only once its own state records the upload. The entries and the snapshot that record it both need space. Chunks that are uploaded but not folded always had this deadlock.
That fix extended it to folded ones, which the follower used to free, at the risk of a loss in a forced recovery.

**Fix.** The follower stops before [a reserve](../../decisions/disk-account.md), from which it installs the leader's checkpoint. Its own state then records the uploads, and it evicts.
A revert of the earlier fix would have ended only the second case, and brought back the loss.

**Test.** `scenarios::follower_that_an_outage_of_the_store_has_filled_evicts_after_it`.
