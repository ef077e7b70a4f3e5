# A request that was older than the catalog's history still ran

**Found by** the design of [the guard](../../decisions/late-requests.md), as its limit.

**Cause.** The catalog keeps 65,536 names and settings of each class. Without an entry, nothing superseded a request.

**Fix.** If a full table's oldest entry is later than the connection's last response, a missing event counts as a later one. Nodes learn the catalog's index from each other,
so only a connection that was silent for that many operations is affected, and its retry passes.

**Test.** `reuse_is_detected_after_a_burst_of_fork_requests`.

**Cost.** One retriable error for such a connection. It needs protocol version 5.
