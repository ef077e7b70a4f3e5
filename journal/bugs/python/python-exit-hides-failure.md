# A process exited with 0 after losing its records

**Found by** a model-written tester, with `python_exit_hides_failed_records.py`.

**Symptom.** A script without `flush()` printed a `DeliveryError` at its exit, and had the status 0. So did a child of `multiprocessing`.

**Cause.** Python ignores an exception of an `atexit` function.

**Fix.** If a failure has reached the program through no handle, client or future, the hook makes the interpreter's last flush of standard error fail. Python
documents the status 120 for that. A forked child of `multiprocessing` has no such flush, and calls `os._exit(120)` from its last finalizer.

**Rejected.** `os._exit` in the hook skips the earlier `atexit` functions, and loses what the program's own files have buffered.

**Test.** `test_unseen_failure_sets_the_exit_status`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_unseen_failure_sets_the_exit_status` with the package of release 0.4.

**Cost.** The status 120 replaces any other. A process that is killed, such as a pool's worker at `terminate()`, still reports nothing.
