# A refused leave stopped a static member's replacement

**Found by** a model-written tester: `refused_leave_stops_static_member`.

**Symptom.** After a change of coordinator behind a replay node, a librdkafka member's leave got `COORDINATOR_LOAD_IN_PROGRESS`, and its replacement the fatal `UNRELEASED_INSTANCE_ID`.

**Cause.** The connection's last response preceded the term, so the leave could be late. No client repeats a leave.

**Fix.** The departure of a static member is not refused for the term alone. A late one gives no assigned partition to another instance, and only makes a live member join again.
The leave of a dynamic member is still refused, since a late one would give its partitions a second owner. They then wait for its session timeout.

**Test.** `static_consumer_departs_on_a_connection_from_before_the_term`.

**Cost.** None.
