# Unread responses of recent records had no bound

**Found by** the audit of 0.4.0, as a part of [the memory without a budget](memory-without-budget.md).

**Symptom.** 40 consumers that each fetched 15 MB of recent records and did not read them took a node of 256 MiB to 504 MiB.

**Cause.** Such a response shares its batches with the write cache, so it reserved nothing. It kept them after the cache had evicted them.

**Fix.** A production response of over 128 KiB without a reservation takes one from a budget of 10% once its client has read under 128 KiB in 2 s. Nothing waits for that budget.
Without room, the connection is closed, but only while the write cache has shrunk to half: Java's consumer does not read between two polls, which is harmless while the cache has the records.

**Test.** `test_unread_responses_of_recent_records_have_a_bound`, which failed before the fix.

**Cost.** On a node that lacks memory, a consumer that pauses for over 2 s can lose its connection, and fetches that response again. Responses of the last 2 s are not counted.
