# A restore leaked the objects of shards that were added after the backup

**Found by** the independent test of the operator's tools.

**Cause.** Each leader lists only its own shard's directory, and the restored cluster has no leader for those shards.

**Fix.** One grace period after `claim-objects`, the leader of shard 0 lists the cluster's directories, and deletes the objects from before the claim
in those of unknown shards. It confirms the map after the listing, so a shard that has just been added loses nothing, whatever the clocks say.

**Test.** `the_objects_of_an_unknown_shard_are_deleted_a_grace_period_after_a_claim`. **Cost:** one listing for each claim, and for each later leader of shard 0.
