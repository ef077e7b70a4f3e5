# A terminated pool's worker loses its queued records silently (open)

**Found by** the review of [the exit status](python-exit-hides-failure.md). `test_pool_delivers_or_reports_the_records_of_its_tasks` is its expected failure.

**Symptom.** Tasks append without `flush()`, and the pool's `with` block ends. The program exits with 0, and their last records are missing: 140 of 2,000 in five pools. None of them was acknowledged.

**Cause.** That block ends with `terminate()`, which sends SIGTERM to the workers and ignores their exit status. A worker runs no code at the end of a task or at that signal.

**Failed attempt.** A handler of SIGTERM raised `SystemExit`, so that the worker's finalizers would deliver the records. In 40 pools of four workers on a busy host, all 16,000 records were stored, but `terminate()` hung
twice for over 10 s, and the exception also interrupted the package's own exit check. Python runs a handler only between bytecodes, so a signal just before the worker's wait for its next task is probably never handled.

| Alternative, not built | Defect |
| --- | --- |
| Block SIGTERM, and wait for it in a thread | The programs that a task starts inherit the mask, and ignore SIGTERM. |
| Wait for each record's acknowledgement in a daemonic process | It is sound, but each record then takes a commit's round trip, also in the programs that call `flush()`. |
