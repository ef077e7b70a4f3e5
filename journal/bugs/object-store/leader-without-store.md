# A store that failed for one leader filled all three disks

**Found by** the independent test of the object store. With one node cut off from S3, its shards uploaded nothing, and production's appends were refused after 190 MB.

**Cause.** A leader plans uploads, sweeps, deletes and folds only while its own check of the prefix passes. Nothing moved its leadership.

**Fix.** A node whose check fails asks its peers to send a request to the store. Once those have succeeded for 5 s, it counts as impaired, and its
leaders hand over to followers that are not. A peer's status would not do: it is up to 15 s old, so a common outage would move all leaders to the last node that notices.

**A leader that could only read** still kept leading, because the probes only read (found by the review of this fix). After a failed deletion, a node now deletes a key that never exists once a
second, and asks its peers to do so (`ProbeDeletion`). It is impaired while its own probe fails, once theirs have succeeded for 5 s. A probe that writes was rejected: a failed one can leave an object behind.

**A leader that could delete but not write** passed that probe, so its folding waited. A failed manifest now starts the probe too, which is renamed `ProbeStore`. On a replica it also
uploads five bytes in the shard's current epoch and deletes them. A sweep removes what a failed probe leaves, which answers the objection above. Only replicas are asked. Throttling starts no probe.

**Not covered.** A probe succeeds in a store that refuses only large objects.
There is no handover below protocol 5.

**Tests.** `a_leader_that_cannot_reach_the_store_hands_over`, `a_leader_that_cannot_delete_objects_hands_over_unless_no_node_can`, `a_common_outage_of_the_store_moves_no_leader`. **Cost:** the other nodes lead more shards meanwhile.

**A lead.** With one more round trip during the formation, seed 1 of `a_leader_that_cannot_delete_objects_hands_over_unless_no_node_can` moved the leader once although all nodes were read-only. The first update of the
prefix's ownership had failed, and its repetition 15 s later met the read-only store. That round trip is not in the code, and the cause of the handover was not traced further.
