# A promotion took records above its limits to finish a transaction

**Found by** a model-written review of the guarantees, which had gained an exception for it.

**Symptom.** A request with `record_limits` or `expected_record_count` promoted records that were appended after it was sent, if another request had promoted a part of their transaction.

**Cause.** Every request first [finished the stored ends](resumed-promotion-counts-earlier-transaction.md), without a look at its own limits.

**Fix.** A request finishes them only if it has started them, or selects them: its limits reach them, its expected count is the fork's present one, or it has neither and the fork has no
newer record. Any other is `incomplete`, and its report has the limits that finish the transaction.

**Test.** `earlier_request_takes_no_record_to_finish_a_transaction`.

**Cost.** Fewer requests repair a partly promoted transaction. One that finishes another's reads the fork's pending records once more. Not measured.
