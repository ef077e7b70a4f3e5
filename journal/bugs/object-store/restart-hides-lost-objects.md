# A change of leader cleared the report of lost objects

**Found by** the independent test of the operator's tools. After a rolling restart the status was `healthy` for up to 6 hours, while reads failed.

**Cause.** The count was only in the leader's memory, and a new leader waited for the next periodic sweep.

**Fix.** A new leader sweeps at once. The count is absent until that sweep ends, which takes a second plus the time to read the shard's manifests.

**Test.** `a_new_leader_reports_a_lost_object`. **Cost:** one sweep for each change of a shard's leader. Not measured.
