# A claim kept the abandoned objects of shards that a restored cluster added again

**Found by** the independent test of the operator's tools.

**Symptom.** A cluster grew after its backup, and was restored. After `claim-objects`, the old objects of the added shards remained, and the status stayed `degraded`.

**Cause.** The erased node rejoins, so the shards exist again and `delete_unknown_shards` skips them. Their uploads start after the claim, so the sweep
took the older objects for those of a state that was lost after the claim, and kept them.

**Fix.** A shard continues without its state only after a forced recovery, which adds 1,000 to its configuration's version. Below that version, a shard whose uploads
start after a claim needed no object at the claim, so the sweep queues those from before it. The leader reads its own version, since the map can lag.

Starting a shard's upload epochs without the prefix was rejected. It misses a shard that is added in the grace period after the claim.

**Tests.** `a_claim_gives_up_the_earlier_objects_of_a_shard_that_is_added_later`. An earlier test had used an added shard in place of one that has lost its state.
`a_claim_that_is_older_than_the_loss_of_a_shard_gives_up_none_of_its_objects` erases a shard's replicas instead, and
`an_added_shard_keeps_the_earlier_objects_in_its_directory_without_a_claim` covers the added shard.

**Cost.** None.
