# kafkajs commits without the record of a lost second addition (open)

**Found by** a model-written tester: `kafkajs_second_addition_lost`. It is a gap in [the check of retries](kafkajs-retry-loses-records.md), and a regression since 0.4, which refuses every commit on a new connection.

**Symptom.** One `sendBatch` had a record for one topic, and one without a key for another. The connection to the coordinator closed at the second addition.
The send and the commit succeeded without the second record after 4 of 11 closes, and in none of 24 runs without a close.

**Cause.** The retry's round robin moves that record to a node that has answered, so kafkajs omits it. Its partition never became a participant,
and `may_have_repeated_send` checks only transactions with several logs.

**Fix to try.** If the commit's connection has not carried all additions, check a transaction with one log too. No fix was attempted. The script is an expected failure.
