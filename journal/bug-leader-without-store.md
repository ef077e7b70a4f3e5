# A store that failed for one leader filled all three disks

**Found by** the independent test of the object store. With one node cut off from S3, its shards uploaded nothing, and production's appends were refused after 190 MB.

**Cause.** A leader plans uploads, sweeps, deletes and folds only while its own check of the prefix passes. Nothing moved its leadership.

**Fix.** A node whose check fails asks its peers to send a request to the store. Once those have succeeded for 5 s, it counts as impaired, and its
leaders hand over to followers that are not. A peer's status would not do: it is up to 15 s old, so a common outage would move all leaders to the last node that notices.

**Not covered.** A leader that can read the store but not write it keeps leading. Its followers upload, but deletions and folding wait
(`tests/known_bugs/read_only_store_keeps_leader.py`). The probes only read. A handover would need write probes on the peers, and one on the node to end its impairment; it was not attempted.
There is no handover below protocol 5.

**Tests.** `a_leader_that_cannot_reach_the_store_hands_over`, `a_common_outage_of_the_store_moves_no_leader`. **Cost:** the other nodes lead more shards meanwhile.
