# `promote?dry_run=true` really promoted

**Found by** the independent test of the interfaces. The option was in the query instead of the body, and 100 what-if records entered the topic.
`renew?lease_ms=` and `DELETE ...?dry_run=true` were ignored likewise.

**Cause.** Only the handlers with a query extractor looked at the query, and only those with a body extractor at the body.
`Forklog-Expected-Id` was compared only under `/v1/forks/NAME` and `/v1/branches/NAME`. On a fork's creation it was worse than ignored: it turned off the check for a reused parent name.

**Fix.** One middleware derives from the OpenAPI document what each route takes, and refuses any other query, body or conditional header, so a new route needs no code for that.
`Forklog-Expected-Id` is now compared for reads, searches, appends and descriptions, and with the parent of a new fork or branch.

Refusing `Forklog-Request-Id` on reads and appends was considered and dropped. The Python package sends it with every request, a read has no effect, and an append must have a guard of its own.
Refusing `Idempotency-Key` outside appends broke the clients that send it with every request, the benchmark among them; it now counts as the request ID there.
The probes, `/metrics` and the console's files change nothing and have no options, so they accept any query.

**Tests.** `tests/http_api/test_http_inputs.py`.

**Cost.** A program that sent such an input now gets 400.
