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
| librdkafka | 0, 0 | 0.1, 1.4 | Undone, see below |
| aiokafka | 0, 0 | 0.1, 0.5 | Yes |
| Java without idempotence | 0, 0 | 0.1, 0.1 | Undone, see below |
| kafka-python without idempotence | 0, 32 | 0.1, 0.7 | No |
| kafkajs | 0, 0 | 0.1, 1.6 | No |
| kafkajs with idempotence | 0, 0 | 0.7, 6.2 | No |

kafka-python discards the responses that it reads together with the end of the stream. For kafkajs, a close is the failure after which it can [store a retry twice, or lose a batch](../../../docs/reference/limits.md#kafkajs-can-store-a-record-twice),
also in other topics; this run did not show that. A connection of kafkajs also looks like that of sarama 1.22. Newer Go clients without idempotence were not measured, and keep the old rule.

**Failed attempt: the close for librdkafka and Java.** A model-written tester showed that it is worse than the bug, which takes a rare delay and a reused name. With no fault, 16 recreations of one topic
delayed a default librdkafka producer's records of another topic by up to 3.3, 8.5 and 8.8 s in three runs, since each close doubles its reconnection backoff. With `retries=0`, the batches that
crossed the close failed: 26 of 4,877 records of librdkafka, and 64 of 2,019 of Java with Produce 11. The table's Java sent topic IDs, and so never took this path.
The rule is now aiokafka's alone, which has neither a growing backoff nor a `retries` setting. Afterwards, librdkafka's slowest record took 0.1 s, and none failed: 0 of 481, and 0 of 12,881 for Java.
aiokafka's slowest record of the unchanged topic took 0.4 s.

Recognizing a retry by its first record, without a close, was considered and not built. A producer with `retries=0` repeats nothing, and a node cannot see that setting. Its batches after a refusal
look like further late ones, so the node would have to refuse them for ever, or close after all. Two equal records with equal timestamps would also pass for a retry.

**What remains.** Every client but aiokafka without idempotence, kafkajs, and sarama 1.22. The last is identifiable by its default client ID, but failed its records after a recreation with both builds,
so a stricter rule could not be checked against it. `acks=0` repeats nothing, so that a refusal loses the record of a run without faults: that is a limit. Two equal commits prove nothing, since a consumer commits on a timer.
[Config changes](strict-rules-refuse-admin-clients.md) are not repeated.

**Tests.** `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log` and `test_batch_of_aiokafka_without_a_producer_id_needs_a_connection_newer_than_the_log`.
`test_recreation_does_not_end_the_connection_of_a_producer_without_idempotence` fails with the undone rule. The remainder has expected failures in the same file.
Stock producers on their defaults each wrote to a fork that was recreated five times, before and after the change. librdkafka, Java, kafka-python, aiokafka and kafkajs stored each record once, in about
the same time. sarama 1.22 failed its records after the first recreation with both builds.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log`, `test_batch_of_aiokafka_without_a_producer_id_needs_a_connection_newer_than_the_log` with release 0.4.

**Cost.** After a reuse, each older connection's first batches to that name are refused once, where a response in between used to spare them.
Without idempotence, aiokafka's connection also holds all its responses for up to 1 s and then ends.
