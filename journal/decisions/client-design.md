# The client's design

## Problem

The simulator needs a client whose time, tasks and sockets are injected. The benchmark needs 400
group consumers and 3,000 agent clients in one process with 20,000 file descriptors. The fault
checker needs single attempts at a chosen node. librdkafka has its own threads and sockets, and
hides its retries, so the client is written here. The alternatives below were reasoned about and
not measured.

## Decisions

**Retry order.** After any failure, a partition sends nothing until all its requests have returned,
and then resends from its first unacknowledged batch with the same sequences. The alternative,
resending each batch as it fails, can put one partition on two connections at once. Two details
protect the order:

- A batch that is acknowledged ahead of an earlier one keeps its slot in the window of five.
  Otherwise newer batches could push the earlier one out of the broker's memory, and its retry would
  be refused as out of order.
- A partition's first batch is sent alone. Kafka accepts any sequence from an unknown producer, so
  the second batch could overtake a refused first one. This costs one round trip for each partition.

**Unknown outcomes.** `NOT_LEADER_OR_FOLLOWER` and `KAFKA_STORAGE_ERROR` count as unknown, not as
refusals, because a Kafka leader also sends them after a local append. A refusal that follows an
attempt with an unknown outcome is itself reported as unknown.

**A reused name.** A log that was dropped and created again has no producer state, and answers
`UNKNOWN_PRODUCER_ID` to the next sequence. The partition then renumbers its unacknowledged batches
from 0 in a new epoch, as stock clients do. It does so even after an attempt with an unknown outcome:
that attempt can only have reached the dropped log. Failing such batches instead would fail most
reuses, because a stale leader's `NOT_LEADER_OR_FOLLOWER` also counts as unknown.

**Timeouts.** A connection has one timer, which responses do not move. A timer for each request
would be registered and cancelled 60,000 times a second in the benchmark. A timeout closes the
connection, because later responses would queue behind the missing one.

**Connections.** A fetcher resolves its start offsets on its own connection. Through the client's
shared connections, 400 consumers with 20 leaders each could open 8,000 more sockets.

**Assignments are immutable.** A rebalance drops the fetchers and starts new ones, so no response
of an old assignment has to be recognized and discarded. The cost is a reconnection to each leader.

**Topic names, not IDs.** Fetch stops at version 12, the last with names. The client therefore does
not notice that a topic was deleted and created again while it was reading, and it does not
exercise a server's topic ID paths.

## Checks against Apache Kafka 3.8

Three brokers on one shared host, replication factor 3, one run each:

- With one broker killed under load, 120,000 records on 6 partitions were received once each and in
  order.
- One producer and one consumer moved 500 MB of 1,000-byte records in 4.0 s. The limiting side was
  not determined.
