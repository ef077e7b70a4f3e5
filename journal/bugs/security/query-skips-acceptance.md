# An administrator's query read an unaccepted fork

**Found by** a model-written tester: `query_skips_acceptance.py`.

**Symptom.** `forklog query` returned an agent's records from a fork whose name the administrator took for a topic's.

**Cause.** Queries lacked the `authorize_consumer` of reads.

**Fix.** They call it, except through MCP, which the manual exempts.

**Test.** `test_administrator_queries_only_an_accepted_fork`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_administrator_queries_only_an_accepted_fork` with release 0.4.

**Cost.** An authenticated administrator must accept another user's fork before a query of it.
