# Python: one asyncio task consumed the failure of another's record

**Found by** the review of [the fix for temporary handles](python-unflushed-handle.md).

**Symptom.** One task queued a record that failed, and another flushed first. The flush of the first then returned normally.

**Cause.** Failures were tracked by thread, and the tasks of an event loop share one.

**Fix.** Each task counts as a thread. A context variable names the task in the thread of `asyncio.to_thread`, so a flush there is the task's own.
A task that has used no handle inherits that variable, so its flush in a thread is that of its creator. The failures of a task that has ended are raised once.

**Test.** `pytest::test_failure_reaches_the_task_that_queued_the_record_although_another_flushed_first`.

**Cost.** Two lookups of the current task for each record; not measured.
