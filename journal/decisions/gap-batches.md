# Gap batches

## Problem

Compaction, transactions, edited forks and linked topics leave offsets without records. Reading the
code showed four places that assumed a record at every offset:

- A log advanced by a batch's record count.
- The cut at a fork point kept `end_offset - base_offset` records. In a sparse batch, that fails or
  exposes the parent's records past the fork point.
- The search past postdated records stepped one offset at a time, and failed at a hole.
- Promotion packed records densely, but recorded the fork's span of offsets as the parent's.

## Options

Letting batches skip offsets would change the arithmetic of chunks, manifests, prefixes, merge lists
and pins. Reads also treat missing offsets as data that this replica lacks. It was not built.

The alternative is to cover every offset with a batch. An earlier experiment served three encodings to
Java 4.4, librdkafka 2.17, kafka-python, aiokafka and kafkajs, one batch in each Fetch v4 response:

| Encoding | Result |
| --- | --- |
| Empty batch | kafkajs stalls |
| Raised `last_offset_delta` in the preceding batch | kafkajs takes one fetch for each missing offset |
| COMMIT control batch that spans the gap, with its record at the last offset | All five advance in one fetch |

## Decision

Use the control batch. [The manual](../../docs/internals/gap-batches.md) has the format and the limits.

- **The producer ID is -2.** No allocator returns a negative ID, and producer tables already ignore
  them, so apply needs no new case.
- **The batch decoder skips control records,** instead of each reader. A marker has a key, so a reader
  that forgot would report false matches and conflicts.
- **Promotion keeps holes.** Packing the records would need a second length in each stored promotion,
  since the search of earlier promotions derives the fork's offsets from the parent's.
- **Reads cut only the end of a batch.** Clients skip records below their fetch offset, and cutting the
  start would recompress a batch at each seek.
- **The last stable offset stays the end offset.** Bounds are a `Range` from the shard to the fetch
  session, and nothing can set a third value until there are transactions.

A mock broker served this format, with gaps of 2^31 - 1 offsets, to librdkafka 2.16, kafka-python and
aiokafka over Fetch v4. At both isolation levels, each returned only the data records and passed each
gap batch in one fetch. Java and kafkajs were not run with this producer ID or with gaps that long.

Stored formats are unchanged. A dense log pays one test of a header flag for each decoded batch, and
the cut at a fork point parses one more record. The cost was not measured.

## Pitfalls

- A fork point in a hole turns one batch into a data batch and a gap. A fetch from inside that gap
  must not return the data batch: with a limit of one batch, the consumer would never advance.
- A gap has the timestamp -1 but no record. A chunk's maximum timestamp of -1 therefore does not prove
  that a record has it, and cannot tighten the end of a fork by time.
