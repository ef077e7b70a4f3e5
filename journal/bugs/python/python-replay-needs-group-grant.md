# Python: a service could not replay without a grant for a group

**Found by** the independent test of the clients.

**Symptom.** `replay_records()` always failed for a service user with only a read grant.

**Cause.** librdkafka needs a group ID, and looks for its coordinator even with `assign()`. The replay raised that refusal.

**Fix.** The replay ignores it, since it neither joins nor commits.

**Tests.** `pytest::test_service_replays_without_a_grant_for_any_group`.

**Cost.** None.
