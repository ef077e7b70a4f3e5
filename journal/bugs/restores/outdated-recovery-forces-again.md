# An interrupted recovery forced shards again after its repetition

**Found by** the independent test of the operator's tools.

**Symptom.** The first run went on in a node that was paused. It then made a stale follower the only voter of a regrown shard, and about 790 acknowledged records were lost.

**Cause.** Both steps acted on the run's old listing without a condition.

**Fix.** Each carries the configuration version that the run will force. A replica or a catalog that has reached it refuses.

**Tests.** `replica::tests::outdated_recovery_does_not_force_a_group_again`, `core::rewind_of_an_outdated_recovery_is_refused`.

**Cost.** Of two overlapping runs, one fails with an error that says so.
