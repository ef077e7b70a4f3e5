# A delayed append was stored after another node had refused its retry

**Found by** the independent test of the [fix for late requests](late-requests-still-run.md).

**Symptom.** An append was held in its link. Its retry got 413 from another node. Once `max.message.bytes` was raised, the first attempt arrived and was stored.
The same happened to an `expected_offset` that the log reached later, and to a Kafka batch whose attempts went to a replay node and to the leader.

**Cause.** Only the refusing node remembered the refusal, in memory.

**Fix.** An entry that appends now starts with its connection's ID and the time of that connection's last response. Apply records each refusal by a size limit, a quota or an
`expected_offset` past the end. An identical request on another connection that may be older gets a retriable error. These refusals already had an entry, which looks for a stored attempt, so they need no further one.

Each shard keeps its last 4,096 for production and as many for fork work, and checkpoints them. A request is identical if its principal, key, records and `expected_offset` are, or its producer, sequence and records.
So a corrected request is never affected.

| Option, not measured | Assessment |
| --- | --- |
| The leader checks before it proposes | It misses a refusal that is proposed but not applied. |
| Only the leader's memory | A new leader would have to refuse the first append of every idle connection. |
| Refuse whatever is older than an evicted refusal | One agent could then fail the appends of all others. |

A refusal that is dated over 1 s after the append is ignored. Otherwise a clock that was ahead would block the request until that time, across restarts.

**Tests.** `tests/consistency/test_late_appends.py`, and `refusals` among the tests of `forklog-core`.

**Cost.** About 22 bytes in each Raft entry of a producer and 38 in that of an HTTP append, and a digest of the records of an HTTP append without a key. It needs protocol version 5. Speed was not measured.

**What remains.** A refusal for a missing name, partition or grant reaches no shard, so only its node remembers it: `late_requests_still_run --missing-name`. The catalog could record those,
but then the first append to each new log on an older connection would need the controller. A refusal is also forgotten after 4,096 later ones of its shard and class.

**Current tests.** `c6610158` [removed this mechanism](../../decisions/request-order.md) with its tests. `crates/core/tests/core/legacy_refusals.rs` covers the entries that release 0.3 has written.
