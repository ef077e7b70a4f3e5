# Waiting group requests of a replay node blocked other requests

**Found by** the independent test of replay nodes. Rebalances with large member metadata deadlocked, and one waiting SyncGroup of 22 MB stopped all
forwarded appends of a storage node.

**Cause.** A peer's request kept its memory permit until it was answered, and its connection read no further request without one. So
waiting joins held the memory that the joins which release them needed. The limit of 4,096 requests on a connection had the same effect.

**Fix.** A forwarded JoinGroup or SyncGroup returns its permit once it is admitted and decoded, as on the Kafka listener, and so does a relayed one. The group's
quota covers a join's metadata, and a SyncGroup frees its buffer before it waits. The group channel has no limit on its requests, since
each has a client's connection on the replay node.

**Tests.** `waiting_joins_leave_memory_for_the_joins_that_they_wait_for`, `a_waiting_sync_request_delays_no_forwarded_append`. The request count has no test.
**Cost:** no protocol change. A waiting join's own buffer is outside the budgets.
