# Callbacks that flush recursed, and lost their records

**Found by** a model-written tester: `callback_flush_recurses`. The package of `e094e5c3` has it too.

**Symptom.** 300 futures' callbacks each appended a record and called `flush()`. 61 ended in a `RecursionError` that was only logged, and 540 of 600 records were stored; in a pool's worker, 483. Without the flush, all were.

**Cause.** `wait_for_deliveries` completed other futures inside a callback, and so ran their callbacks.

**Fix.** A future's outcome and its callbacks are separate steps. A wait inside a callback takes only the first, so each record has its result after `flush()`.
The polling thread, or a flush outside a callback, runs the callbacks. Such a flush still returns only once those of its records have started.

**Corrected.** A model-written tester found two regressions in the first version, and wrote their correction:

- `block_skips_due_callbacks`: a callback's flush gave all futures their results, so the client dropped the queue although callbacks were due. A pool's worker stored 4 of 20 records. A queue now stays registered while a flush would wait for it.
- `flush_runs_callbacks_of_done_futures`: all outcomes were set before any callback ran. A later read then ran those callbacks, and deadlocked on its caller's lock. Outside a callback, each outcome now directly precedes its callbacks.

**Tests.** `test_callbacks_that_flush_store_their_records`. Without the fix, both of its programs reach the timeout.
`test_block_awaits_the_due_callbacks_after_one_has_flushed` and `test_future_gets_its_result_after_the_callbacks_of_earlier_ones` fail without the correction.

**Cost.** The package overrides `Future._invoke_callbacks`, which is private. Speed was not measured.

**Rejected, not built.** Leaving the futures incomplete inside a callback: `result()` after `flush()` would then block the polling thread for ever.
