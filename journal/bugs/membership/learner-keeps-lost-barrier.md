# A learner never caught up after its only voter was erased

**Found by** `scenarios::growing_cluster_is_degraded_and_its_only_replica_is_not_replaced_by_an_empty_one`, after another fix had changed its timing. After `cluster recover`, the shard stayed at one replica.

**Cause.** The learner kept the barrier that the voter had given it before the loss, and the forced log was shorter than that.

**Fix.** A learner's barrier is void while its voters have lost data, as a bound from all members already was.

**Test.** `learner_drops_the_barrier_of_a_sole_voter_that_has_lost_data` in `recovery.rs`.

**Cost.** None.
