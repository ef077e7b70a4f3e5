# One agent's idle HTTP connections shut out production

**Found by** the independent stress test.

**Symptom.** While one agent kept all HTTP connections open, `/healthz` and production's appends got no answer.

**Cause.** One semaphore counted all HTTP connections, without the agents' share or the quota that Kafka connections have.

**Fix.** Both listeners use `PrincipalSlot`, each with its own counts. An HTTP connection counts for the sender of its latest
request, since a proxy can mix senders. Beyond a limit, an agent's request gets 429 and its connection is closed.

**Test.** `test_agents_leave_http_connections_for_each_other_and_for_production`.

**Cost.** An agent's quota `connections` now also limits its HTTP connections. A connection that has sent no authenticated request
counts for nobody, and lasts up to two minutes, or [until the listener is full](../security/anonymous-http-connections.md).
