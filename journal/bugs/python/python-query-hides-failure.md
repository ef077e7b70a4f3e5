# A query cleared another handle's failed record

**Found by** a model-written tester, with `python_query_hides_failed_record.py`.

**Symptom.** One thread's `query_records` raised the `DeliveryError` of another thread's record. `flush()` through a new handle and `close()` then succeeded.

**Cause.** The query called the function behind `close()`, which raises and forgets the client's unreported failures.

**Fix.** The query only waits for the queues.

**Test.** `test_query_leaves_a_failure_to_flush_and_close`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_query_leaves_a_failure_to_flush_and_close` with the package of release 0.4.

**Cost.** None.
