# Python: `flush()` returned for failed records that a child task had queued

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** Two tasks queued records through `asyncio.gather` during an outage, and then flushed. Only the first flush raised. Threads that appended through threads of their own had the same fault.

**Cause.** [The failures of a task that had ended](python-tasks-share-failures.md) were raised once. A task or thread that had not used the handle itself counted as started after that report.

**Fix.** When a failure is raised outside the task or thread that queued the record, all running tasks of that loop, or all running threads, are registered as not told.
An ended task's failures stay until every running task has been told.

**Tests.** `pytest::test_failure_of_a_child_task_reaches_its_parent_although_another_flushed_first` and `pytest::test_failure_of_a_child_thread_reaches_its_parent_although_another_flushed_first`.

**Cost.** An unrelated task or thread that ran at that time gets the error once, at its first flush. Each ended task with a failure keeps an entry while such a task runs. Not measured.

**What remains.** Tasks that call a handle only through a thread pool. The package sees two appends and two flushes in one thread, whether two tasks made them or one task flushes again after it has handled the error.
Raising at every later flush would make a handle useless after one refused record. Attributing the appends to the context's task does not separate sibling tasks, which inherit the same one.
Both were reasoned about, not built. `pytest::test_failure_reaches_a_task_that_uses_the_handle_only_through_a_pool` is the expected failure.

**Current tests.** `977ceb8b` made [every flush fail](../../decisions/python-delivery-failures.md) after a lost record. It replaced the cases of threads and handles with
`test_every_flush_of_a_handle_fails_after_a_lost_record` and `test_failure_reaches_every_handle_that_was_open_when_its_own_raised_it`.
