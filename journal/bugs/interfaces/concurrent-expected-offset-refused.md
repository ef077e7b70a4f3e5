# A writer that lost a race for `expected_offset` got 503 instead of 409

**Found by** the test suite, after the [fix for late requests](../late-requests/late-requests-still-run.md).

**Symptom.** One of eight concurrent appends with the same `expected_offset` was refused as a late attempt.

**Cause.** Every final refusal of an append was recorded, so that an earlier attempt could not succeed after it.

**Fix.** A refusal is not recorded if the partition has passed the expected offset, since no attempt can succeed then.

**Tests.** `pytest::test_expected_offset_admits_one_writer`.

**Cost.** None.
