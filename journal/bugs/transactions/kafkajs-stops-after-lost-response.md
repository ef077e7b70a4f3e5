# After an abort, one lost response failed all later transactions of kafkajs

**Found by** a model-written tester: `kafkajs_stops_after_abort_and_lost_response.py`. No release has it.

**Symptom.** After an abort, a Produce response was lost. The retry got `INVALID_TXN_STATE`, and each later transaction `UNKNOWN_PRODUCER_ID`, until the process restarted.

**Cause.** [A log refused a transaction's second connection](kafkajs-loses-records-after-abort.md) before it looked for a retry. kafkajs then took back the sequence of a stored batch.

**Fix.** A second connection takes over if it repeats the last stored batch. If that was a delayed one, its records equal the client's own.

**Rejected,** by reasoning: letting kafkajs reuse the sequences of aborted batches. More delayed batches would then be accepted. So, as in release 0.4,
a producer must be restarted if it has taken a stored batch for failed.

**Test.** `test_lost_response_after_an_abort_fails_no_transaction`.

**Cost.** None.
