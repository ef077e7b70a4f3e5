# Retention deleted all compacted records

**Found by** the independent test of release 0.4, before any release had compaction.

**Symptom.** With `cleanup.policy=compact,delete` and 7 days of retention, every compacted record vanished seconds after a pass. A change from `compact` to `delete` did the same.

**Cause.** Retention looked for the first chunk with a record to keep in the topic's own log. Once the collector had deleted the chunks below the horizon, that
was a chunk above it, so the start passed the whole base. `retention.bytes` did not count the base, and counted the records that it had replaced.
The only test of that policy had three records, and so no sealed chunk. The simulator's compacted topics had no retention.

**Fix.** Both searches run over what readers see: the base below the horizon, and the own log above it. A chunk that straddles the horizon does not count, so the error keeps records.

**Tests.** `tests/compaction/test_base_retention.py`. The independent check's compacted topic now has both policies.
