# New records fail together with a resent one

**Found by** the review of the known limits, with librdkafka and a proxy. **It is not fixed.**

**Symptom.** A stored batch has two records, its response is lost, and only the first times out. librdkafka sends the second in a new epoch,
in one batch with new records, and all of them fail with `INVALID_RECORD`. None is lost silently or stored twice.

**Failed attempt.** The batch got `REQUEST_TIMED_OUT` for 5 s, so that the resent record would time out and the others be sent alone. librdkafka 2.16 then ended with
the fatal error "Unable to reconstruct MessageSet". By its source, each record has its own backoff, whose exponent overflows after 25 retries, so the resent
record became due before the rest of its batch. Any retriable error takes that path, and a dead producer is worse than refused records.

**Why a success is wrong.** These histories send a node the same requests, on the same connections:

1. Record A is stored, the response is lost, and A is resent with new records.
2. A is stored and acknowledged, and the connection ends. The application produces A again, with the same timestamp, and another record's failure starts an epoch.

Storing the whole batch duplicates A in the first. Storing only the new records loses an acknowledged A in the second. A response has one error code and one base offset for a batch.

**Test.** `test_new_records_do_not_fail_with_a_resent_one`, which is expected to fail.
