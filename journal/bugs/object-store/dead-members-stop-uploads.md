# Dead members without replicas stopped all uploads after a restart

**Found by** the independent test of the [fix for stale buckets](stale-bucket-after-move.md).

**Symptom.** With three of six members dead and rebuilt, the restarted survivors uploaded nothing, and their disks filled.

**Cause.** That fix made a starting node wait until a majority of all members found its claim.

**Fix.** The majority is of the nodes that vote in some group.

**Tests.** `scenarios::dead_members_without_replicas_stop_no_upload_after_a_restart`.

**Cost.** None.
