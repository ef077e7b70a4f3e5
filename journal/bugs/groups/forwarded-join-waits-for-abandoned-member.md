# Through a replay node, a rebalance waited for an abandoned member ID

**Found by** the independent test of replay nodes.

**Symptom.** After a failover, a client that had committed under its old member ID waited 40 s for its new join.

**Cause.** The coordinator recognized the connection by the address of its state, which each forwarded request builds again.

**Fix.** It compares the connection's ID.

**Test.** `forwarded_join_does_not_wait_for_the_member_id_that_its_connection_gave_up`.

**Cost.** None.
