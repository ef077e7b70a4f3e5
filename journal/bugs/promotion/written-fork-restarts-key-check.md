# A promotion with a long check never finishes while its fork is written

**Found by** the independent test of access and the HTTP API.

**Symptom.** The parent had received 500 million small records since the fork point, and the fork got one append a second. All 12 requests in 70 s were `incomplete`. Without the appends, the fourth promoted.

**Cause.** A check's progress is stored under an ID that includes the fork's end (`ScanId::OwnOffsets`), so each append discards it. By the code, the search of other partitions does the same.

**Fix.** A request that leaves a partition unchecked stores the fork's ends as a [job](../../decisions/promotion-jobs.md), which later requests continue.

**Test.** `test_appends_to_the_fork_do_not_restart_the_check`.

**Fixed** later by [promotion jobs](../../decisions/promotion-jobs.md). `test_appends_to_the_fork_do_not_restart_the_check` replaces that script.
