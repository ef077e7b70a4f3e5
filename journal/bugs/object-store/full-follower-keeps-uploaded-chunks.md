# After an outage of the store, a full follower never catches up

**Found by** the independent test of [the fix that keeps folded chunks](space-recovery-frees-folded-chunks.md).

**Symptom.** The store refused writes until a follower's volume was full of chunks that waited for their upload. After its return, the other two nodes evicted, and the follower stayed full and out of sync, also after a restart. No record was lost.

**Cause.** A replica evicts a chunk only once its own state records the upload. The entries and the snapshot that record it both need space. Chunks that are uploaded but not folded always had this deadlock.
That fix extended it to folded ones, which the follower used to free, at the risk of a loss in a forced recovery.

**Fix.** None yet. A revert would end only the second case, and bring back the loss. Not tried: reserving space for one checkpoint, so that the follower can install the leader's without the local copies, and then evict.

**Test.** The expected failure `full_follower_keeps_uploaded_chunks`. It has the default sizes, so nothing is folded. With `object_manifest_chunks=4`, the follower was stuck in 3 of 3 runs of the finder, and in none of 5 later ones.
