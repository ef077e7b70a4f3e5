# The answer to a gap in a producer's sequence

[Deduplication by content](content-deduplication.md) has since replaced the delay of 5 s and the reads for a new epoch.

**Problem.** With librdkafka, failovers [duplicated records](../testing/independent-check.md#finding-3-an-epoch-bump-duplicates-a-batch)
and gave [delivery reports without an offset](../testing/independent-check.md#finding-4-a-delivery-report-without-an-offset).

## What the clients do

From the sources of librdkafka at `a0b50d36e`, the Java client 3.8.0 and kafka-python 3.0.13.

| Event | librdkafka | Java |
| --- | --- | --- |
| Batch N+1 reaches a new leader before N | A race: the old leader's thread decrements the in-flight count before it requeues N. | By design, once. The retry of N+1 waits for N. |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Fatal for the oldest batch, otherwise a new epoch | A new epoch for the oldest batch, otherwise a retry |
| `UNKNOWN_PRODUCER_ID` | A new epoch. Fatal after any earlier error of that batch, even `NOT_LEADER_OR_FOLLOWER`. | A new epoch |
| A new epoch | Renumbers the unacknowledged batches of **all** partitions | Renumbers only the partition that failed |
| N+1 succeeds while N awaits a retry | Reports N as delivered, without an offset (`IMPLICITACK`) | Retries N |

kafka-python has one batch in flight for each partition.

So with librdkafka both error codes can duplicate, and accepting N+1 loses N. Reading this showed two more defects:

- A producer whose state could have expired was accepted at any sequence, so its second batch could overtake its first,
  which librdkafka would report as delivered. Kafka 3.8 accepts any sequence from every unknown producer.
- A producer that outlived a topic's name failed: librdkafka fatally if the leader had changed, and kafka-python with an error for the batch.

## Options

| Option | Result |
| --- | --- |
| Delay `OUT_OF_ORDER_SEQUENCE_NUMBER` by 5 s, and send `UNKNOWN_PRODUCER_ID` at once | The previous state. It duplicates on a first batch and on a reused name, and the 5 s also ran while the predecessor kept failing. |
| Delay both | Fatal in librdkafka for a reused name. |
| Send `UNKNOWN_PRODUCER_ID` only if the name can have been reused | The new epoch still duplicates another partition's batch. Not measured. |
| Recognize a batch in a new epoch by its bytes | It would drop a record that a producer sends twice with one timestamp. A loss is worse than a duplicate. Not measured. |
| **A retriable error until the retries show that the client has no earlier batch** | Chosen. |

Clients retry in order. So a gap is confirmed once the same batch has started three rounds of retries on a connection, over
at least 250 ms, with no earlier batch in between. An outage confirms nothing, however long it is, because the predecessor
starts each round.

After that, the log accepts the batch if it has no state for the producer and can have lost it: by expiry, or because the name can be
reused and the producer ID is older than the log. No client changes its epoch for that. Any other confirmed gap is reported
after 5 s, because a client that has discarded a batch needs the error to recover. `UNKNOWN_PRODUCER_ID` is no longer sent.

The cost is three retry backoffs for the first batch after a reuse or an expiry. With the Java client, 100 records took 0.7 to 1.1 s on a reused name, and 0.1 to 0.3 s on a new one (six runs each).

A false confirmation needs a librdkafka thread that stops within its race for all of those retries, while the other threads run.
A server cannot tell that from a lost state.

## Epochs that the client starts

librdkafka also starts an epoch after a delivery timeout or a permanent error. That was first left as a documented condition, on the wrong guess that it is rare.
Then an overloaded host starved the fork threads for over 90 s. Appends were stored but not acknowledged, each timeout started an epoch, and records
were stored up to five times. The resent batches differ from the stored ones: they lack the expired records, and have newer ones.

| Option | Result |
| --- | --- |
| Acknowledge a batch whose records are stored | It loses a record that is really produced twice. Not measured. |
| Refuse a batch that contains the last record of a recent batch, by a stored digest | It costs every append, and misses a resent batch that ends inside a stored one. Not measured. |
| **Read the producer's last 5 batches, and refuse an epoch that starts with one of their records** | Chosen. Only an epoch's first batch pays. |

The entry names the end of the batches that were compared, so apply notices an append of the old epoch that committed in between.
A producer that repeats one record with a fixed timestamp is refused after an epoch change, until the record differs.

## Reports without an offset

In Kafka's `DelayedProduce`, a stored batch can get `REQUEST_TIMED_OUT`, and each request's result depends only on its own
offsets. So its successor can succeed, and Kafka should allow the same report. That is an inference from this class, and was not measured.

The first attempt withheld the success of at most four successors, with no time limit, and made the reports more frequent. The probable
reason: when leadership returned, an old refusal withheld four new batches, and the fifth acknowledged them. Now a success is withheld
for every successor, until the client rewinds or 1 s passes without a refusal.

The race in the table's first row can still cause such a report, because the new leader never saw N refused.

## Tests

`test_overtaking_batch_duplicates_no_other_partition` reproduces the failover's order of requests with librdkafka and a proxy. Before the
change it failed for a first batch and for a reused name.

`tests/independent` ran once for each row, with `dev` builds on an overloaded machine. The rows with 2.5 s used a copy with that `message.timeout.ms`.

| Server | Faults | Seed | Delivery timeout | Injections | Reports of duplicates | Without an offset |
| --- | --- | --- | --- | --- | --- | --- |
| Confirmed gaps | Partitions and kills | 27, 28, 29 | 90 s | 15, 21, 23 | 0 | 0 |
| | `kill_one`, `isolate_all` | 14 | 90 s | 20 | **2,658** | 0 |
| | The same | 14 | 2.5 s | 19 | **743** | 0 |
| Also compared epochs | The same | 14 | 2.5 s | 14 | 0 | 0 |
| | Partitions and kills, with `segment_size_kb=64` | 27 | 2.5 s | 23 | 0 | 0 |
