# A delayed, pipelined append reached the newer log of its name

**Found by** the audit of 0.4.0, which showed that the limit of `test_request_after_a_response_counts_as_recent` can be narrowed.

**Symptom.** A Metadata request and an append were both delayed while their fork was dropped and created again with `name.reuse=true`. If the append arrived after the other's response, the new fork stored it.

**Cause.** A request counted as no older than its connection's last response, although the client can have sent it without reading that.

**Fix.** An idempotent producer's append is as old as its connection, until a batch repeats the producer ID, epoch and sequence of one that this check has refused there. A client sends that only after it has
read the refusal, so all further requests are later than the refusal (`broker/src/produce/request_age.rs`).

**Rejected.** Ending the connection, as DeleteTopics does. It needs no repetition, but each reuse would hold all responses of that connection for up to a second, production's too, and librdkafka's reconnection backoff grows to 10 s. Not measured.

**What remains.** kafkajs and producers without idempotence change a batch when they repeat it, and `acks=0` repeats nothing. Two equal commits prove nothing, since a consumer commits on a timer.
[Config changes](strict-rules-refuse-admin-clients.md) are not repeated.

**Test.** `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log`.
Stock producers on their defaults each wrote to a fork that was recreated five times, before and after the change. librdkafka, Java, kafka-python, aiokafka and kafkajs stored each record once, in about
the same time. sarama 1.22 failed its records after the first recreation with both builds.

**Cost.** After a reuse, each older connection's first batches to that name are refused once, where a response in between used to spare them.
