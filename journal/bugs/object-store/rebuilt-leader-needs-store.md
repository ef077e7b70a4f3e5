# A rebuilt leader could not serve what its followers had

**Found by** a review of the code, and reproduced by the independent test of the known bugs. With `local.retention.ms=-1`, a replaced disk and the
store down, reads failed until that node was stopped.

**Cause.** A rebuilt replica copies no uploaded chunk, and a storage node read only its own copy and the object.

**Fix.** The other replicas are [hedged](../replay-nodes/hung-follower-stalls-replays.md) origins after the store, with the requests of replay nodes. They
give a storage node only their local copies, so requests form no cycle.

**Not covered.** Such reads are paced as fork work on the replica that serves them. A folded chunk needs its manifest, which only the store has.

**Test.** `a_rebuilt_leader_reads_its_followers_copies_while_the_store_is_down`. **Cost:** no new request type. A failed read of the store costs two peer calls.
