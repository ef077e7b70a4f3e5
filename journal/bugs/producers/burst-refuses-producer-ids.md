# A burst of producer IDs stopped other producers

**Found by** a model-written tester of [the limit on a second's IDs](agent-delays-production-producer.md): `agent_exhausts_producer_ids_of_others` and `sarama_keeps_refused_producer_id`. No release has it.

**Symptom.** One agent requested IDs in a loop. Up to 7 of another agent's 8 librdkafka producers stored nothing in 8 s. A sarama 1.22 producer that started then failed for good.

**Cause.** A request beyond the limit got a retriable error. The loop took all IDs at the start of each second, which librdkafka's retries kept missing. sarama ignores that error, and keeps the ID -1.

**Fix.** The shard's leader holds such a request until the next second, and proposes it again. The loop's connections wait too, so all get an ID while they are fewer than the limit.
A transactional request is checked for later requests of its ID before each attempt.

**Rejected,** by reasoning: a counter without a limit. Only the time keeps IDs unique after a forced recovery, and tells a recreated topic which producers are newer. It leaves no bits for a larger sequence.

**Two leads of the same tester.**

- A plain ID of a shard above 32,767 would look tagged from 2038 on. `initial_shard_count` and automatic growth now stop at 32,768 shards, instead of 65,535.
- Overflow IDs are below the tagged ones. `max_expired_id` is a maximum, so it still covers every expired producer. It also covers newer overflow IDs, whose first batch can then skip sequences once their client has confirmed the gap. Nothing was changed.

**Test.** `test_burst_of_an_agent_gets_all_its_ids`.

**Cost.** A request beyond the limit waits for up to a second, and longer while more requests of its class wait than the limit. Not measured.
