# Heartbeats with wide subscriptions exceeded the memory limit

**Found by** the independent test of suspected defects.

**Symptom.** Six members with 33,000 missing names each took a node to 1,230 MiB, with `memory_limit_mb=1024`.

**Cause.** Each heartbeat queued a lease renewal for each name. It also copied and resolved all names, as do joins and the consumer protocol's heartbeats, outside every budget.

**Fix.** Wide heartbeats together queue at most one report's worth of renewals, and beyond it renew all forks of their sender, as a full report does. An agent reserves memory before
its subscription is resolved, and a classic heartbeat shares the names instead of copying them.

**Tests.** `wide_requests_queue_at_most_one_report_of_uses`, `heartbeat_reserves_memory_for_the_names_that_it_resolves`.

**Cost.** During such a flood, a member with more than 8 names also keeps its principal's other forks alive.
