# The Python client ignored the records that its branches had queued

**Found by** the independent test of the clients.

**Symptom.** `client.close()` did not flush them, and a promotion of `BRANCH:TOPIC` succeeded without them.

**Cause.** Queues were registered by credential and visible name, and a branch has its own of both.

**Fix.** They are registered by client and full name. A branch's queue is bound to its credential as a fork's is to its ID, so two credentials share no producer, and a stale branch's `drop()` discards nothing of a newer one.

**Tests.** `tests/python_package/test_python_queues.py`.

**Cost.** None.
