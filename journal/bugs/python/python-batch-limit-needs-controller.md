# A Python handle reads `max.message.bytes` only once

**Found by** the independent test of [the fix for Python's batch size](python-batch-exceeds-topic-limit.md), which is incomplete.

**Symptom.** With `max.message.bytes=100000`, one of three nodes was paused during a handle's first append. After it had resumed, 1,000 records of 1 kB
failed with `MESSAGE_TOO_LARGE` on 6 and 7 of 18 handles in two runs, and on none without the pause. Before that fix, such appends failed without a fault.

**Cause, by reading.** `_fetch_batch_limit` returns `None` after its timeout of 2 s, and `Appender` calls it only in its constructor.

**Fix.** While the limit is unknown, batches have 16 KiB, which is the Java client's default, and an append describes the log again at most once a minute.
Once it is known, the handle replaces its producer. A retry alone would not have helped, since records are batched before its answer.
One record for each batch would fit every limit, but allows only five records for each round trip; it was not measured.

**Test.** `test_batches_fit_a_limit_whose_description_has_timed_out`. The script above failed on 0 of 18 handles.

**Cost.** Without a controller, one append a minute waits 2 s. A limit below 16 KiB can refuse batches until it is known.
