# A process exited with 0 if only the standard library had read a lost record's error

**Found by** a model-written tester, in [the fix of the exit status](python-exit-hides-failure.md).

**Symptom.** A program wrapped a record's future with `asyncio.wrap_future`, or passed it to `concurrent.futures.wait(FIRST_EXCEPTION)`, and never read the result.
It had the status 0. So had a program that closed its standard error.

**Cause.** Both functions call `exception()`, which counted as the program's receipt of the error. Printing the failure to a closed stream ended the hook.

**Fix.** A call from those two modules does not count, unless the error is raised later, as by `await`. The hook ignores a failure to print.

**Test.** `test_unseen_failure_sets_the_exit_status`.

**Cost.** A program that only gets the error as a value from asyncio, as from `gather(return_exceptions=True)`, has the status 120 unless it handles the error of `flush` or `close`.
