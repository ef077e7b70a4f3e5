# A forced recovery revoked branch credentials, but left their Kafka connections open

**Found by** a model-written tester: `recovery_keeps_branch_connection`.

**Symptom.** After `cluster recover`, an open connection of a dropped branch went on reading new production records.

**Cause.** The recovery clears the credential's hash. The check of open connections asked only whether the branch exists.

**Fix.** That check also closes the connections of a branch without a hash. It runs every 250 ms, as for a drop.

**Test.** `test_recovery_closes_the_connections_of_a_branch`.

**Cost.** None.
