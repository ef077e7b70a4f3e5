# A Python program that dropped a tree of forks exited with 120

**Found by** a model-written tester: `python_recursive_drop_fails_exit`.

**Symptom.** A child had queued records when the program dropped its parent with `recursive=True`. The exit waited for `timeout_s`, and reported them as lost.

**Cause.** `drop` discarded only the queues of its own fork.

**Fix.** The response names no descendant. So the client looks up each fork for which it has queued records before and after the drop, and discards those of the forks that have ended.
A fork that another client drops between those lookups counts too; its records would be gone even if they had been stored.

**Test.** `test_recursive_drop_discards_the_records_of_descendants`.

**Cost.** Up to two requests for each log with queued records, in a recursive drop. Not measured.
