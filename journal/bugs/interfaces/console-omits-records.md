# The console skipped records without a mark

**Found by** the independent test of the console.

**Symptom.** Older never showed 18 of 160 large records. Follow skipped ahead silently, and stopped for good after one failed
request. A promotion listed the conflicts of one partition only.

**Cause.** A response ends at 4 MiB, but Older stepped back by 50 records. Follow had no error handling and no marker. The
conflicts were cut after the first eight.

**Fix.** A page is read until it has 50 records. Follow marks each gap with its count, and repeats a read after an error that can
pass. Conflicts are interleaved by partition, with the number of the others.

**Tests.** `pytest::test_pages_of_large_records_leave_no_gap`,
`pytest::test_follow_marks_skipped_records_and_outlasts_a_failed_request`,
`pytest::test_promotion_lists_the_conflicts_of_each_partition`.

**Cost.** A page of large records takes several requests.
