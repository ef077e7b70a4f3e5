# A keyed append uses up an agent's replay quota

**Found by** the independent test of [the check for librdkafka's partitioner](http-append-ignores-partitioner.md), which caused it.

**Symptom.** With `replay_mb_per_second=1` and records of 16 KB, 30 small keyed appends over HTTP took 16.6 s, against 0.5 s with a named partition. The agent's next read waited 0.8 s.

**Cause.** Each such append reads the last 32 records of the partition that CRC32 selects, as a read of its principal.

The independent test of the clients found a worse form. The search for the key examined 10,000 records of 8 KB, so one append got the agent's reads refused for 76 s.
By reading, a check that waited over 1 s for the quota was also skipped.

**Fix.** The check's reads neither wait for the replay quota nor use it, since the principal does not get their records. Each is limited to 16 MiB instead of 256 MiB.
A search reads ranges that grow from the end, so that the limit omits only older records. A lower limit alone would still have left a debt of seconds, and was not measured.

**Failed attempt.** One forward search started at an offset that was estimated from the sample's value sizes. The independent test of that fix showed that it ended before the latest records if those had large headers, or smaller values than their predecessors.

**Cost.** With records above about 1 KB, the search covers fewer than 10,000 records. An agent's keyed appends cause scans outside its quota, for up to 1 s each; the leader paces them like its other work.

**Test.** `test_check_uses_no_replay_quota` and `test_search_reaches_small_records_behind_large_ones` in `tests/http_api/test_key_history.py`. The 30 appends of the first script take 0.6 s.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced this search, and `38d76460` removed its tests. `test_each_interface_appends_a_key_to_its_history` covers the config.
