# Python: `flush()` returned for records that were never stored

**Found by** the independent test of forks.

**Symptom.** Eight threads shared a fork during an outage. One got `DeliveryError`, and seven returned normally although their
records were lost.

**Cause.** All failures went into one list, which the first thread to flush emptied. Reads flush too.

**Fix.** Each record carries the failure state of the thread that queued it, and only that thread clears it. Other threads are
told once meanwhile, because a main thread may be flushing for workers that have ended.

**Rejected.** Telling only the queuing thread, which loses the failures of workers that never flush. Telling every thread, which
makes one oversized record fail the next call of all others.

**Tests.** `pytest::test_failure_reaches_the_thread_that_queued_the_record_although_another_flushed_first`.

**Cost.** A lock and a callback object for each record; not measured.

**Current tests.** `977ceb8b` made [every flush fail](../../decisions/python-delivery-failures.md) after a lost record. It replaced the cases of threads and handles with
`test_every_flush_of_a_handle_fails_after_a_lost_record` and `test_failure_reaches_every_handle_that_was_open_when_its_own_raised_it`.
