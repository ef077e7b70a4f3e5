# The check for librdkafka's partitioner skips a partition's latest records

**Found by** the independent test of [the fix for the replay quota](keyed-append-uses-replay-quota.md), which caused it.

**Symptom.** librdkafka had written 11,000 records with a short value and 1 KB of headers. An HTTP append of the key that was 100 records before the end was stored in another partition.

**Cause.** The search estimates its start from the value sizes of the last 32 records, and reads forward. It reaches its limit of 8 MiB before the end, and its empty page counts as "not found".

**Fix.** The search needs no estimate now. It reads ranges that grow fourfold from the end, so its limit omits only older records.

**Cost.** Up to five requests for each key. Adjacent ranges can share a batch, so the limit is 16 MiB.

**Test.** `test_search_reaches_small_records_behind_large_ones` in `tests/http_api/test_key_history.py`.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced this search, and `38d76460` removed its tests. `test_each_interface_appends_a_key_to_its_history` covers the config.
