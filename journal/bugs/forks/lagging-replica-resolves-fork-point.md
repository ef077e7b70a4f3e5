# A lagging replica resolved a fork's timestamp in the wrong records

**Found by** reading the code, and shown in the simulator.

**Symptom.** A fork by `fork.timestamp` of a stopped continuous fork ended 7 records early. Its fetch session had begun on a follower that lagged, and that later led.

**Cause.** A node resolves the timestamp on its replica before it checks that it leads. Missing records normally end the search with an error. But in place of a stopped ancestor's
missing own records, the search found the topic's records after the stop. A fetch session keeps the result, and an append would store it.

**Fix.** A replica that has fewer own records of an ancestor than the fork point counts first confirms that it is current. It does not refuse outright, since a forced recovery can keep such a fork.

**Test.** `lagging_replica_does_not_resolve_a_timestamp_in_records_that_follow_a_stop`.

**Cost.** One confirmation of the leadership in that case.
