# Clients without a credential could hold all Kafka connections

**Found by** the audit of 0.4.0.

**Symptom.** With `max_connections` sockets that send nothing, the node closed every new connection for 10 s, and again for as long as they reconnected.

**Cause.** A full Kafka listener always refused the new connection.

**Fix.** It closes the oldest connection that has not authenticated, once that is 1 s old. The HTTP listener shares the code.

**Test.** `test_full_listener_closes_its_oldest_anonymous_connection`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_full_listener_closes_its_oldest_anonymous_connection` with release 0.4.

**Cost.** A lock at the start and the end of each handshake; not measured. A sender that opens `max_connections` sockets every second still fills the listener.
