# With a hung store, a repeated HTTP read fails after 15 s

**Found by** the independent test of access and the HTTP API.

**Symptom.** Three reads of evicted records in a row took 10, 15 and 15 s, against a documented 10 s. Each had the right retriable error.

**Cause.** Not traced. Probably `retry_on_target` starts an attempt just before its deadline of 5 s, which then takes the whole `STORE_READ_TIMEOUT`.

**Fix.** None was attempted.

**Test.** The expected failure `hung_store_exceeds_read_timeout`.
