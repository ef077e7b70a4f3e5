# A delayed, pipelined append reached the newer log of its name

**Found by** the audit of 0.4.0, which showed that the limit of `test_request_after_a_response_counts_as_recent` can be narrowed.

**Symptom.** A Metadata request and an append were both delayed while their fork was dropped and created again with `name.reuse=true`. If the append arrived after the other's response, the new fork stored it.

**Cause.** A request counted as no older than its connection's last response, although the client can have sent it without reading that.

**Fix.** An idempotent producer's append is as old as its connection, until a batch repeats the producer ID, epoch and sequence of one that this check has refused there. A client sends that only after it has
read the refusal, so all further requests are later than the refusal (`broker/src/produce/request_age.rs`).

**Without a producer ID** a repetition cannot be recognized, so the refusal ends the connection, as that of DeleteTopics does. A node no longer stores a batch that arrives after that shutdown, unless it has `acks=0`, since its sender repeats it.
That was first built for every client. Each producer wrote one topic at 50 records a second, and another after each of its 8 recreations, on one node without a fault (one run of each build):

| Producer | Duplicates in the unchanged topic, before and after | Slowest acknowledgement, s | Kept |
| --- | --- | --- | --- |
| librdkafka | 0, 0 | 0.1, 1.4 | Yes |
| aiokafka | 0, 0 | 0.1, 0.5 | Yes |
| Java without idempotence | 0, 0 | 0.1, 0.1 | Yes |
| kafka-python without idempotence | 0, 32 | 0.1, 0.7 | No |
| kafkajs | 0, 0 | 0.1, 1.6 | No |
| kafkajs with idempotence | 0, 0 | 0.7, 6.2 | No |

kafka-python discards the responses that it reads together with the end of the stream. For kafkajs, a close is the failure after which it can [store a retry twice, or lose a batch](../../../docs/reference/limits.md#kafkajs-can-store-a-record-twice),
also in other topics; this run did not show that. A connection of kafkajs also looks like that of sarama 1.22. Newer Go clients without idempotence were not measured, and keep the old rule.

**What remains.** Those clients, and `acks=0`, which repeats nothing, so that a refusal loses the record of a run without faults. Two equal commits prove nothing, since a consumer commits on a timer.
[Config changes](strict-rules-refuse-admin-clients.md) are not repeated.

**Tests.** `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log` and `test_batch_without_a_producer_id_needs_a_connection_newer_than_the_log`.
Stock producers on their defaults each wrote to a fork that was recreated five times, before and after the change. librdkafka, Java, kafka-python, aiokafka and kafkajs stored each record once, in about
the same time. sarama 1.22 failed its records after the first recreation with both builds.

**Cost.** After a reuse, each older connection's first batches to that name are refused once, where a response in between used to spare them.
Without idempotence, that connection also holds all its responses for up to 1 s and then ends. librdkafka's reconnection backoff can grow to 10 s if names are reused often.
