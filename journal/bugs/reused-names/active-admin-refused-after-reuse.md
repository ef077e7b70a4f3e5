# An active admin client is refused after another client reuses a name

**Found by** the independent test of the fix for [a late request behind an answered one](../late-requests/deletion-after-its-refusal.md), which caused it. **Not fixed.**

**Symptom.** An operator creates a fork again. A running librdkafka admin client describes the new fork and deletes it, and gets `NOT_CONTROLLER` with no fault or delay.
Repeating the deletion succeeds. Release 0.2 refused it only on a connection that had been idle since the creation.

**Cause.** That fix counts no response as proof of a recent request, if the client can pipeline and another client has reused the name since the handshake.

**Why no rule separates them.** In both of these runs, a connection opens at 0 s, another client creates the name again at 3 s, the node answers Metadata at 4 s, and DeleteTopics arrives at 4.3 s:

1. The client read that response, and then sent the deletion.
2. It sent both before 3 s, for the old log. The link delayed them, and the client has given up.

librdkafka pipelines any number of requests, and its DeleteTopics repeats nothing from a response. So the node receives the same bytes at the same times.

**Why the fix is not undone.** Without it, the second run deletes a topic with acknowledged records: `test_deletion_behind_an_answered_request_spares_the_recreated_topic`. That is worse than a retriable error,
which such an application must [already repeat](../late-requests/admin-clients-take-turns.md) whenever its connection was idle.

| Alternative, not built | Defect |
| --- | --- |
| Accept after two responses since the reuse, or some time after the first | A link can deliver a longer pipeline that way, and Metadata followed at once by a deletion is still refused. |
| End the connection after a response that describes the new log | Clients that only monitor or produce would be disconnected at each reuse, and a request that crosses the shutdown fails. A client that does not describe the log is still refused. |
| Accept if the new log has no records of its own | The late request still deletes a fork that is about to be used, and other deletions are still refused. |

**Test.** `active_admin_refused_after_reuse`, an expected failure.
