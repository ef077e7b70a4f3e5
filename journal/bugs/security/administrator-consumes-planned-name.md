# An administrator's consumer read an agent's fork under a planned topic's name

**Found by** the review of [fork names](../../decisions/fork-names.md).

**Symptom.** A consumer that waited for a topic got the records of a fork that took the name first.

**Cause.** Only services needed an acceptance to read.

**Fix.** An administrator's Fetch, HTTP read and stream need one too, except for a branch's fork, whose name no topic can have. A read that
names the ID needs none. Neither does a search or a read with `low_priority`, which is how the console and MCP inspect forks.

**Test.** In `tests/security/test_access.py`, `test_administrator_consumes_another_users_fork_only_after_accepting_it`, and the authorization matrix.

**Cost.** An administrator runs `fork accept` before it consumes an agent's or a service's fork.
