# A terminated pool's worker lost its queued records silently

**Found by** the review of [the exit status](python-exit-hides-failure.md).

**Symptom.** Tasks appended without `flush()`, and the pool's `with` block ended. The program exited with 0, and their last records were missing: 140 of 2,000 in five pools. None of them had been acknowledged.

**Cause.** That block ends with `terminate()`, which sends SIGTERM to the workers and ignores their exit status. A worker ran no code at the end of a task or at that signal.

**Fix.** At its first append, a daemonic process gives SIGTERM to a thread, through the wakeup descriptor. The thread delivers the queued records, prints their failures, and then ends the process with the same signal.
In 300 pools of four workers on a busy host, all 120,000 records were stored, and no `terminate()` hung. A process that handles signals itself keeps its handler.

**Failed attempt.** A handler raised `SystemExit`, so that the worker's finalizers would deliver the records. In 40 pools, `terminate()` hung twice for over 10 s, and the exception also interrupted the package's own
exit check. Python runs a handler only between bytecodes, so a signal just before the worker's wait for its next task is probably never handled.

| Alternative, not built | Defect |
| --- | --- |
| Block SIGTERM, and wait for it in a thread | The programs that a task starts inherit the mask, and ignore SIGTERM. |
| Wait for each record's acknowledgement in a daemonic process | Each record then takes a commit's round trip, also in the programs that call `flush()`. |

**Test.** `test_terminated_workers_deliver_or_print_their_records`.

**Cost.** `terminate()` waits for the queued records, at most for their delivery timeout, and for a C call that holds the interpreter's lock. The task runs on meanwhile. A second SIGTERM ends that wait.
