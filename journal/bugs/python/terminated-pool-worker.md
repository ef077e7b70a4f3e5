# A terminated pool's worker lost its queued records silently

**Found by** the review of [the exit status](python-exit-hides-failure.md).

**Symptom.** Tasks append without `flush()`, and the pool's `with` block ends. The program exits with 0, and their last records are missing: 140 of 2,000 in five pools. None of them was acknowledged.

**Cause.** That block ends with `terminate()`, which sends SIGTERM to the workers and ignores their exit status. A worker runs no code at the end of a task or at that signal.

**Fix.** In a daemonic process, `append_record` waits for its record and raises its failure, which the pool passes to the caller. Inside a `with` block of the handle or the client that this process has
entered, it queues as before, since the block's end flushes (`python/forklog/_flushing_blocks.py`).

**Test.** `test_pool_delivers_or_reports_the_records_of_its_tasks`. Five of its seven cases fail without the fix, and the other two check that blocks still batch. Its earlier form often passed, since
the worker could exit by itself before the signal.

**A regression of that fix.** A model-written tester's callbacks appended while a block's end flushed (`daemonic_callback_append_recurses`). Each wait ran the next callback, until the recursion limit lost 84 to 268 of 1,000 records.
The wait now completes only its own future, and a flush in a daemonic process also waits for the callbacks. `test_pool_delivers_the_records_of_callbacks` shows it.

**Cost.** A task that calls `flush()` instead of using a block appended 220 to 318 records a second, against 28,000 to 33,000 inside a block (three alternating runs of 1,000 records on a busy host).

**First failed attempt.** A handler of SIGTERM raised `SystemExit`, so that the worker's finalizers would deliver the records. In 40 pools of four workers on a busy host, all 16,000 records were stored, but `terminate()` hung
twice for over 10 s, and the exception also interrupted the package's own exit check. Python runs a handler only between bytecodes, so a signal just before the worker's wait for its next task is probably never handled.

**Second failed attempt.** At its first append, a daemonic process gave SIGTERM to a thread through the wakeup descriptor. The thread delivered the records, and then repeated the signal.
300 pools stored all 120,000 records, but a model-written tester broke it in three ways, so it was reverted. A hang of a correct program is worse than the loss of records that were never acknowledged.

| Script | Effect | Cause |
| --- | --- | --- |
| `pool_terminate_hangs_after_append` | `terminate()` never returned while a task was in a C call, although nothing was queued | The thread needs the interpreter's lock, even to restore the default action. |
| `pool_worker_dies_with_its_forked_child` | SIGTERM to a worker's new child killed the worker, and the pool waited for its task for ever | Until its fork hook runs, the child has the handler and the parent's descriptor. |
| `pool_loses_records_after_thread_append` | The loss remained | Only the main thread can install a handler. |

`test_pool_terminates_a_worker_that_holds_the_interpreter_lock` guards against the first.

| Alternative, not built | Defect |
| --- | --- |
| Block SIGTERM, and wait for it in a thread | The programs that a task starts inherit the mask, and ignore SIGTERM. |
| Flush before the worker returns a task's result | `multiprocessing` has no hook there, so the package would have to patch its private queue or pickler. |
