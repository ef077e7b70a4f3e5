# Python: `flush` succeeded for a refused record after another handle raised its failure

**Found by** the independent check of the client fixes. It was a regression of the [fix for temporary handles](python-unflushed-handle.md).

**Symptom.** Handle `a` queued a record that the node refused. A read or flush of handle `b` raised `DeliveryError`, and `a.flush()` then returned normally.

**Cause.** Failures were tracked by queue and thread, and handles share queues.

**Fix.** Each handle tracks its failures twice: for its own calls, and for other handles' flushes and `Client.close`. A read waits for all handles' records,
but raises only its own handle's failures. A discarded handle has no later call, so its failure is raised once in its thread, by the next flush of any handle.

**Tests.** `pytest::test_failure_reaches_the_handle_that_queued_the_record_although_another_flushed_first` and
`pytest::test_read_leaves_the_failure_of_another_handle_to_the_next_flush`.

**Cost.** One more thread-local lookup for each append (not measured). A failure can be raised twice in a thread, by two handles.

**Current tests.** `977ceb8b` made [every flush fail](../../decisions/python-delivery-failures.md) after a lost record. It replaced the cases of threads and handles with
`test_every_flush_of_a_handle_fails_after_a_lost_record` and `test_failure_reaches_every_handle_that_was_open_when_its_own_raised_it`.
