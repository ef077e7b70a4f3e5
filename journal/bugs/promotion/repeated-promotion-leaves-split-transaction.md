# A repeated promotion with a count left a transaction split

**Found by** a model-written tester: `repeated_promotion_leaves_split_transaction`. A regression of [this fix](completion-exceeds-record-limits.md).

**Symptom.** After a crash within `fork promote --expect-records` and one later record in the fork, the same command stayed `incomplete`. The limits in its report took the unreviewed record.

**Cause.** A count selected the rest of a transaction only if it was the fork's present one, and the report had the limits of all own records.

**Fix.** The count of the interrupted promotion selects the rest too. The report's limits add only that rest to the request's own limits, or to the promoted records if it has a count.

**A regression of that fix.** Only counts were compared. So a delayed request also finished the transaction of a later promotion whose hand-written `record_limits` omitted earlier records, and added up to its count.
The stored states of the two cases differed only in the order of the appends. The catalog now stores whether a request with limits has selected the ends (`has_limited_ends`), and the count of such a promotion selects nothing.

**Rejected,** by reasoning: the request's age, which needs no stored field. A count can be outdated when it is sent, and a fork that is being written would keep the repeated command `incomplete`.

**Tests.** `request_with_a_count_finishes_a_transaction_and_takes_no_later_record` and `delayed_request_with_a_count_finishes_no_transaction_of_a_later_one`.

**Cost.** A tagged field in protocol version 7 and state file 5. After an interrupted promotion with limits, as `fork promote` sends without `--expect-records`, and a later record in the fork,
a request with a count is `incomplete`, also if those limits omitted nothing. A request with limits finishes the transaction.
