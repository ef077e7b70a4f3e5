# A repeated promotion with a count left a transaction split

**Found by** a model-written tester: `repeated_promotion_leaves_split_transaction`. A regression of [this fix](completion-exceeds-record-limits.md).

**Symptom.** After a crash within `fork promote --expect-records` and one later record in the fork, the same command stayed `incomplete`. The limits in its report took the unreviewed record.

**Cause.** A count selected the rest of a transaction only if it was the fork's present one, and the report had the limits of all own records.

**Fix.** The count of the interrupted promotion selects the rest too. The report's limits add only that rest to the request's own limits, or to the promoted records if it has a count.

**What remains.** Only counts are compared. So a delayed request also finishes the transaction of a later promotion whose hand-written `record_limits` omit earlier records, and add up to its count. It takes no record that the later one has not requested.
The expected failure is `delayed_request_with_a_count_finishes_no_transaction_of_a_later_one`. No refusal ends it without undoing this fix, since the stored states of the two cases differ only in the order of the appends.
The fix to try is a flag in `StartedPromotion` for a promotion that has selected all records, which changes the state file.

**Test.** `request_with_a_count_finishes_a_transaction_and_takes_no_later_record`.

**Cost.** None.
