# Positions under a reused name

## Problem

A consumer's position is a name, a partition and an offset. When the name is dropped and created again, the position means
nothing, but it is still valid.

Each of 16 consumer configurations read 5 records from each of 3 partitions, and the name was then created again with 6 and with
other leaders. They were Java 3.8, librdkafka 2.16 and franz-go 1.22 with both group protocols and manual assignment; sarama 1.61,
kafka-python 3.0 and aiokafka 0.15 in a group and manually; and kafkajs 2.2. Each ran on a fork and on a topic, with only the reset
policy changed, to the earliest offset. On `04265a5`:

- Closing the old consumer committed offset 5 on the new log in 28 of the 30 runs that commit.
- A running consumer silently got 3 of 18 records in 49 of 52 runs. franz-go, in 12 more, reported `UNKNOWN_TOPIC_ID`.

No single signal reaches every client:

| Client | Fetches by | Validates a batch's epoch | Commits |
| --- | --- | --- | --- |
| Java, librdkafka, franz-go | ID | Yes | The batch's epoch, unless the application gives a bare offset |
| kafka-python | Name | Yes, but an empty fetch result erases the epoch | The same |
| sarama | Name | No | The epoch that OffsetFetch returned |
| aiokafka, kafkajs | Name | No | No epoch |

## The epoch of a batch

Batches carried their Raft term. The options were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| The name's epoch base plus the term | The base rises by only 1 between forks of one topic, so the ranges overlap. A larger step changes what a catalog command does. Names also share bases by hash, so a position from the parent would look truncated on a fork whose name is new. |
| The epoch base alone | The same false truncation. |
| 2^24 plus the log's ID | Chosen. It needs no stored state, since a fetch sets it. A parent's position is recognized. Every epoch of release 0.1 is lower, so it counts as unknown, and librdkafka, which orders positions by epoch first, keeps committing. |

IDs wrap after 2^30, about four years at 500 forks a minute. Only a position that spans the wrap loses its epoch's protection.

Through a rolling upgrade from `04265a5` and a second rolling restart, on names with a raised base, 31 of the 32 consumers got each of
36 records once. One kafka-python consumer got no record after the first node, still of release 0.1, stopped. The clients' log had one
`UnknownBrokerIdError` of that library.

## Positions without an epoch

A connection remembers where its last response left each partition, and in which log.

| Attempt | Result |
| --- | --- |
| `OFFSET_OUT_OF_RANGE` as soon as the log is gone (`5319608`, removed in `d2db06b`) | It needs no second node. But the reader of an expired fork lost the real cause, and the history checker rejected the answer in all four seed tests. |
| Refuse any offset within the last response (removed in `41939db`) | It refused deliberate seeks, and all four seed tests still failed. Only the exact offset counts now. |
| Refuse at any node that sees the new log | aiokafka asked that node for an offset until the test ended: a failed ListOffsets does not refresh its metadata. Only the leader refuses now. |
| Refuse all partitions of the name on the connection | Not built. A failover days later would reset a correct position. |
| Announce the position to all nodes | Kept. The new leader refuses it once. |

With announcements alone, kafka-python once skipped 5 records of one partition, most likely because another partition's error
refreshed its metadata before it fetched from the old leader again. So an announcement also prompts the client's other connections.

## Commits

The offset's epoch decides. Without one, the log for which the member joined does; it is stored with the membership, in the list that held
its fork IDs. Otherwise the log whose offsets the connection last used decides.

- Evicting at a heartbeat was not built: it needs the controller for each heartbeat, and would make Java and librdkafka read twice.
- Evicting every member that rejoins stalled kafkajs for over 25 s, because each of its fetch loops then joins again. Only a member that
  keeps partitions through the rebalance is evicted there.
- An expired aiokafka member commits once more without its membership, possibly on a new connection. That landed after a restart of all
  nodes, and is refused now.

## Result

In the same 96 runs, no old offset was committed and no consumer skipped a record silently. franz-go reported its error, sarama's
partition consumers stopped, and all others read the 18 records.

## What remains

A client without a group membership and without an epoch, whose connections were all replaced around the reuse, sends exactly what a
new client that seeks would send. After a restart of all nodes, manually assigned sarama and aiokafka consumers skipped records, and
aiokafka's commit landed. kafka-python skipped in one partition, in one of two runs.
