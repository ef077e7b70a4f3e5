# A promotion with a long check never finishes while its fork is written

**Found by** the independent test of access and the HTTP API.

**Symptom.** The parent had received 500 million small records since the fork point, and the fork got one append a second. All 12 requests in 70 s were `incomplete`. Without the appends, the fourth promoted.

**Cause.** A check's progress is stored under an ID that includes the fork's end (`ScanId::OwnOffsets`), so each append discards it. By the code, the search of other partitions does the same.

**Fix.** The progress is stored under the keys that the check looks for, and a request with `record_limits` checks no later record.
A [stored job](../../decisions/promotion-jobs.md) was tried first, and gave a wrong answer.

**Test.** `test_promotion_of_a_written_fork_finishes_with_the_requested_records`.
