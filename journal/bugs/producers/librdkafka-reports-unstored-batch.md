# librdkafka reported an unstored batch as delivered

**Found by** the review of the known limits, which showed it with a proxy that keeps one batch from the log.

**Symptom.** Under a reused name, the log accepted a producer's second batch after three refusals, and librdkafka reported
both as delivered. A librdkafka before 2.4, which sends Produce version 7, had any gap accepted.

**Cause.** librdkafka takes the error code 0 as the success of all earlier batches. The [confirmation of a gap](../../decisions/sequence-gaps.md) is a guess.

**Fix.** A node recognizes librdkafka and its bindings by ApiVersions, or by the default client ID.

- Where the log knows the producer, librdkafka skips no sequence, whatever its Produce version is.
- Where it cannot know (a reused name, or expired state), it still accepts the batch. While the log has no batch of that producer
  with sequence 0, each success is sent as `DUPLICATE_SEQUENCE_NUMBER` with the offset. librdkafka 2.16 then reports that batch alone, with its offsets.
- If the missing batch does arrive under a reused name, it gets `INVALID_RECORD`, because `OUT_OF_ORDER_SEQUENCE_NUMBER` would be fatal.

A replay node is not told whether the log has sequence 0, so it always uses that code.

**Rejected,** by reading librdkafka's source. `UNKNOWN_PRODUCER_ID` is fatal after any earlier error of the batch. A final error would fail
the first batch of every producer that outlives a name. Carrying sequences over to the name's next log needs a query across shards, and fails once the old log is collected.

**Tests.** `test_librdkafka_reports_no_missing_batch_under_a_reused_name`, `test_librdkafka_skips_no_sequence_with_an_old_produce_version`.

**Cost.** A proxy can count those successes as errors. A producer whose first batch release 0.1 stored gets them too, until its next epoch.
Each append looks up its producer once more; not measured. No format changed.

## What remains

**Another client's gap is still accepted,** so a batch that is delayed past three retries of its successor can be stored after it, or refused.
These two histories send a node the same requests:

1. Batch 1 is delayed in the network, and the client retries batch 2 without it.
2. aiokafka has let batch 1 expire and reported its failure, and retries batch 2.

aiokafka, kafkajs and sarama 1.22 have one epoch and send no software name. A refusal would end their appends to that partition for good, and would prevent
no wrong report, since each of them takes a response for its own batch only. A librdkafka that hides its name, version and client ID is treated like them.

A second review found no part of this that a node can tell apart. Java's client, franz-go and kafka-python send Produce version 9 or later, and a log that knows them accepts their gap only after they have gone on in their epoch.
Refusing batch 1 when it does arrive would keep the order, but kafkajs reuses its sequence for new records, which would fail too.
