# A Python handle reads `max.message.bytes` only once

**Found by** the independent test of [the fix for Python's batch size](python-batch-exceeds-topic-limit.md), which is incomplete.

**Symptom.** With `max.message.bytes=100000`, one of three nodes was paused during a handle's first append. After it had resumed, 1,000 records of 1 kB
failed with `MESSAGE_TOO_LARGE` on 6 and 7 of 18 handles in two runs, and on none without the pause. Before that fix, such appends failed without a fault.

**Cause, by reading.** `_fetch_batch_limit` returns `None` after its timeout of 2 s, and `Appender` calls it only in its constructor.

**Fix.** None was attempted: it was found shortly before the release.

**Test.** `tests/known_bugs/python_batch_limit_needs_controller.py`, an expected failure.
