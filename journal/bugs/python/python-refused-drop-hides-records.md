# A refused drop hid the records that it had discarded

**Found by** a model-written tester, from the code. It has no script.

**Symptom.** `Fork.drop()` failed, the fork lived on without the queued records, and `close()` succeeded.

**Cause.** The drop discarded the queue and forgot its failures before it sent the request. `Branch.drop()` did the same.

**Fix.** The discarded records count as failed until the log is known to be gone.

**Test.** `test_refused_drop_keeps_the_failures_of_its_fork`.

**Cost.** None.
