# Deduplication by content

**Problem.** Release 0.1 took a batch for a retry if its epoch, sequence and record count matched, as Kafka does, and answered an older
sequence with `DUPLICATE_SEQUENCE_NUMBER`, which clients report as success. Directed tests with kafkajs and sarama lost acknowledged
records that way. Its check of a new epoch read stored batches back, so it missed deleted ones, and it refused a deliberate repetition
for good. aiokafka never got past a gap.

## What the clients do

From their sources.

| Client | Behaviour |
| --- | --- |
| kafkajs 2.2.4 | Takes a sequence from a counter for each attempt, and subtracts the record count after any error. So a concurrent send gets the failed batch's sequence, and the retry gets a later one and new timestamps. It has one epoch. |
| sarama 1.22 | Numbers each record once. After a connection error it splits and merges batches, with new timestamps. It has one epoch. A refusal spends a retry of every queued record, and a batch is retried without backoff. |
| sarama 1.48 to 1.61.0 | Numbers a record before it knows its batch's epoch, and starts an epoch after any failure. So it sends sequence 0 in the old epoch, and old sequences in the new one. 1.61.1 numbers batches instead. |
| librdkafka | After any failure, resends the unacknowledged records of all partitions in a new epoch, without those that have expired. A success also acknowledges all earlier batches. |
| Java, franz-go | Retry a batch unchanged, and start an epoch after a sequence error. |
| kafka-python 3.0 | Fails its batches in flight when its producer ID changes, so a new ID duplicates nothing. |
| aiokafka 0.15 | A batch that expires without a leader uses up its sequences. It has one epoch. |

## The decision

An entry carries a digest of keys, values and headers, from the validation pass. A sequence only selects the stored batches to compare with.

| The digests show that the batch | Answer |
| --- | --- |
| Is a stored one | Its offset |
| Differs from each stored batch with its sequence, or continues one | It is appended. |
| May be stored: it is too old, overlaps a stored batch, or repeats one in a new epoch | An error |

Unless a row has figures, an option was only reasoned about.

| Question | Options | Choice |
| --- | --- | --- |
| Other records under a used sequence | A refusal blocks kafkajs for good, since it rewinds again. Appending all that differs duplicates sarama's split retries. | Append, if the first records differ, or the counts are equal and the digests are not. |
| A rewind past the remembered batches | Appending duplicates a delayed request. A newer timestamp proves nothing, since retries get new ones. | Refuse, until one connection has sent two different batches with that sequence. |
| A resend in a new epoch | Reading back fails after DeleteRecords. A digest for each stored record is 4 bytes a record. | Keep a fingerprint of each batch's last record, and put those of all records only into an epoch's first entry. [This was rejected before](sequence-gaps.md#epochs-that-the-client-starts) because a resent batch could end inside a stored one. But records expire from the front, so the rest of a batch always fits into one. The independent check found that this had dropped a case that release 0.1 refused, a resent leading part. So the first record's fingerprint is kept too, for 4 more bytes. |
| The answer to that resend | The original offset would lose a record that is really produced twice. | An error, once. The application's own resend is then stored. |
| Whether the client got an acknowledgement | A table on each connection costs a lookup for each batch. | A session ID in the entry. It changes with the connection, and after `REQUEST_TIMED_OUT`. |
| Retries behind 5 later batches | A larger window for every producer costs each checkpoint. | Keep up to 32, but only those of an earlier session or of a reused sequence, until 10 minutes after the last such batch. |
| Idle producers | Never expiring them is unbounded. | Keep the last batch of the latest 1,024 in each partition. |
| Batches that 0.1 stored | Trusting the sequence keeps the loss. Refusing fails the retries in flight during an upgrade. | The leader reads that one batch before it answers. |

Below protocol version 4, a new epoch is no longer checked, as in Kafka. Keeping the reads only for the length of an upgrade was not worth their code.
[That was wrong](../bugs/producers/upgrade-stores-resend-twice.md), and they are back.

## Gaps

Accepting a gap is safe for every client but librdkafka, which would report the missing batch as delivered. librdkafka never needs it,
because it starts an epoch. So a [confirmed gap](sequence-gaps.md) is accepted from a client with Produce version 8 or lower, and from
one that goes on in its epoch after `OUT_OF_ORDER_SEQUENCE_NUMBER`. That error no longer waits 5 s.

With those rules alone, the fault matrix showed no loss, but sarama stalled for over 10 s. Each refusal failed its queued records,
which opened the next gap. `8909122` accepts the seventh rising batch of a client without epochs, any gap in a later epoch of a client that
calls itself sarama, and other records at sequence 0. One run each, on a topic, on a loaded host; the harness also changed between them:

| Client and faults | Failed records before | After |
| --- | --- | --- |
| sarama 1.61.0, oversized records | 9,012 of 27,967 | 19 of 10,156 |
| sarama 1.22, lost responses, kills and restarts | 2,021 of 8,583 | 195 of 4,955 |

A rule without the client's name, to accept a new epoch that continues the old sequence, was rejected: librdkafka's second batch can have that sequence by chance.

## Wrong guesses

- That a success written to a connection has been received. A proxy that rewrites responses made librdkafka store a record twice. A session in
  which a batch is repeated now proves nothing.
- That the last 5 batches show all rivals of a sequence. The simulator delayed a request past a rewind, and it was stored twice. A sequence
  that may be forgotten is now accepted only in the session of the last append (`966d5cf`).
- That all of kafkajs's losses were reused sequences. In 2 of 20 runs it resolved `send()` after a Produce request without any topic, probably because
  a race gives one broker another's ID. Closing the connection (`4cedd9a`) made it retry for over 10 s without a word to its application, so it gets an error (`859ee8b`).
- That with `acks=0` it is enough to spare connections that a topic has used. The topic's first request can follow the fork's, so
  the node shuts down only its own direction and reads on.

## Cost

| | Before | After |
| --- | --- | --- |
| Server cores in the `cpu` profile, three alternating runs of 15 s, `04265a5` against `195c280` | 1.39, 1.46, 1.35 | 1.46, 1.49, 1.26 |
| Server cores in `freight` without agents or history, the same commits side by side, three runs of 20 s | 4.28, 3.68, 3.44 | 4.33, 3.77, 3.53 |
| Heap for each of 500,000 idle tails, bytes | 169 | 204 |

The host's load average was 50 to 81 on 32 cores, so only the side-by-side runs are comparable: they differ by 1.2% to 2.6%.
`freight` with agents could not be compared: three runs of `04265a5` alone took 2.3 to 6.8 cores.

## What remains

- **librdkafka's report without an offset.** Withholding the first success after each change of connection would prevent it, and would cost every
  partition a retry backoff at every leader move. Not built.
- **A reused name still relies on three refusals.** The old log's producers can be in another shard, or deleted. That [no longer makes librdkafka report
  a missing batch](../bugs/producers/librdkafka-reports-unstored-batch.md).
- **Equal records under one sequence** are one batch to a log, even if the client meant two.
- **kafkajs can resolve a `send()` to several partitions without sending one of them:** a retry skips each broker that has answered, even if a failed
  partition has moved there. No request reaches a node.
- **sarama 1.22 can stop sending to a partition** after a leader has moved, with every request answered. It did so in three runs; the cause was not traced.

HTTP idempotency keys already compared a digest of the records, and did not change.
