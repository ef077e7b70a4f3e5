# Connections that never authenticated used up the HTTP listener

**Found by** the review of [the agents' share of connections](../resources/http-connection-share.md).

**Symptom.** While a client kept idle connections open, `/healthz` and production's appends got no answer.

**Cause.** Such a connection counts for no user, and kept its slot for two minutes.

**Fix.** A full listener accepts the next connection, and closes the oldest one that has sent no authenticated request and is at least 1 s old. A shorter idle
timeout would close probes' and browsers' connections on an idle node too, and a client could still reconnect in time.

**Test.** `test_full_http_listener_closes_only_anonymous_connections`.

**Cost.** One descriptor beyond the limit, and a lock for each connection and authenticated request. A client that opens more connections a second than the listener has slots still delays others.
