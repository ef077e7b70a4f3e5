# Python: leaving a `with` block discarded other threads' records

**Found by** the independent test of forks.

**Symptom.** About one in 1,000 confirmed records of a shared `Topic` was not stored, with no fault.

**Cause.** After its flush, the block purged the producer and cleared its errors. That hit whatever another thread had queued in
between.

**Fix.** The block only flushes, as the manual says. `drop()` still purges, but no record is queued after that purge, and the
purged ones fail the flush of their threads.

**Tests.** `pytest::test_leaving_a_block_keeps_the_record_that_another_thread_queues_after_its_flush`,
`pytest::test_drop_fails_the_flush_of_another_thread_whose_record_it_discarded`.

**Cost.** A topic's producer lives as long as its handle.
