# An exception in a `with` block hid a lost record

**Found by** a model-written tester, with `python_exit_in_block_hides_lost_record.py`.

**Symptom.** A program queued a record that the cluster refused, and called `sys.exit(0)` inside the block of its client or topic. It exited with 0 and printed nothing. After any
other exception that left the block and was caught, later flushes and `close()` succeeded.

**Cause.** The block's end raised `DeliveryError`, which marks the failure as reported, and suppressed it so as not to replace the exception.

**Fix.** With an exception in flight, the block waits for the records, and marks only those handles as reported whose errors the program has all received from futures. The others
stay for a later flush, `close()` or the exit check. A daemonic process has no exit check, so there the block raises `DeliveryError`, with the exception as its context.

**Tests.** `test_unseen_failure_sets_the_exit_status`, `test_pool_delivers_or_reports_the_records_of_its_tasks`, `test_exception_in_a_block_defers_only_the_failures_that_were_not_received`.

**Cost.** An uncaught exception in such a block gives the status 120 instead of 1 if a record has failed too, as it does outside a block.
