# With a hung store, a repeated HTTP read fails after 15 s

**Found by** the independent test of access and the HTTP API.

**Symptom.** Three reads of evicted records in a row took 10, 15 and 15 s, against a documented 10 s. Each had the right retriable error.

**Cause.** For 5 s after a timeout, requests to the store fail at once. `retry_on_target` repeats the read for as long, and its last attempt takes the whole `STORE_READ_TIMEOUT`.

**Fix.** A retry gets only the rest of that timeout. The first attempt keeps no bound of its own, since a search can make several slow reads. The three reads then took 10 s each.

**Test.** `scenarios::repeated_reads_report_a_hung_store_within_its_timeout`.
