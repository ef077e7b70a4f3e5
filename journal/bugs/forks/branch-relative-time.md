# A branch at a relative time forked each topic at another time

**Found by** the independent test of forks.

**Symptom.** Forty topics with identical timestamps got up to six fork points, 9 ms apart.

**Cause.** Each topic's options read the clock anew.

**Fix.** The creation resolves the time once.

**Tests.** `pytest::test_relative_time_is_one_instant_for_all_topics`.

**Cost.** A branch's forks describe `fork.timestamp` in epoch milliseconds.
