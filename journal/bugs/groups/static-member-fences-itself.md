# A member was locked out by its own failed join

**Found by** the independent test of stock clients.

**Symptom.** Java 3.8's join under the consumer protocol failed, but was committed later. The retry got the fatal `UNRELEASED_INSTANCE_ID` or, without an instance ID, no partition for 45 s.

**Cause.** In version 0 the coordinator generates the member ID, and a client that misses the response joins under another one.

**Fix.** Such a member gets no partition until it has sent a heartbeat with its ID. Until then a join with its instance ID replaces it, and without one the assignor skips it. Replacing a member that
already has partitions was rejected: if it did get the response, they would have two owners.

**Test.** `consumer_is_not_blocked_by_its_own_join_whose_response_was_lost`.

**Cost.** The first assignment of such a client comes 250 ms later.
