# Callbacks that flush recurse, and lose their records (open)

**Found by** a model-written tester: `callback_flush_recurses`. The package of `e094e5c3` has it too.

**Symptom.** 300 futures' callbacks each appended a record and called `flush()`. 61 ended in a `RecursionError` that was only logged, and 540 of 600 records were stored; in a pool's worker, 483. Without the flush, all were.

**Cause.** `wait_for_deliveries` completes other futures inside a callback, and so runs their callbacks.

**Fix to try.** Run no other callback there, as [a daemonic process's append](terminated-pool-worker.md) does. No fix was attempted, and the repository has no test.
