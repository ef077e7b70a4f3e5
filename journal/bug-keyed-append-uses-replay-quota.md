# A keyed append uses up an agent's replay quota

**Found by** the independent test of [the check for librdkafka's partitioner](bug-http-append-ignores-partitioner.md), which caused it.

**Symptom.** With `replay_mb_per_second=1` and records of 16 KB, 30 small keyed appends over HTTP took 16.6 s, against 0.5 s with a named partition. The agent's next read waited 0.8 s.

**Cause.** Each such append reads the last 32 records of the partition that CRC32 selects, as a read of its principal.

**Fix.** None yet. Not tried: a lower limit on the scanned bytes, or remembering a partition's result for some seconds.

**Test.** The expected failure `keyed_append_waits_for_quota`.
