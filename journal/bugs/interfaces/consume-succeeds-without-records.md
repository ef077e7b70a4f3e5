# `consume` exited with 0 after retention had passed it

**Found by** a model-written tester, with `consume_succeeds_without_records.py`.

**Symptom.** `--until-end` printed 3,000 of 6,000 records and a warning, and exited with 0.

**Cause.** [The earlier fix](until-end-overtaken-by-retention.md) made the command continue, and left its status alone.

**Fix.** It still prints all that remains, and then exits with 1, however it ends. That includes a group whose committed offset was out of range at the start.

**Test.** `test_until_end_continues_after_deleted_records_and_fails`, which had expected the status 0.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_until_end_continues_after_deleted_records_and_fails` with release 0.4.

**Cost.** None.
