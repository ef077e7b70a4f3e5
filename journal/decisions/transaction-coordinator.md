# The coordinator of transactions

## Problem

No application that needs exactly-once started on forklog. The write side had to serve both of Kafka's protocol generations, since librdkafka
sends only EndTxn 0 and 1. It had to need no controller, and exclude the hanging and torn transactions that other brokers have had.
[The internals page](../../docs/internals/transactions.md) has the result.

## Decisions

The rejected options were reasoned about, and not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a partition knows that a batch belongs to an open transaction | A `Begin` entry in its shard, which apply checks | Kafka's verification call before the append. The transaction can end between the two, which is how Kafka's hang. `Begin` costs one more commit for each transaction and shard. |
| When EndTxn is answered | After all markers | After the decision, as in Kafka. A fork that is created after the answer could lack the transaction, and the next one would meet `CONCURRENT_TRANSACTIONS` and its backoff. |
| A delayed EndTxn of the older protocol | The connection remembers the transaction that it has seen, and another one needs a confirmation | Refusing a connection that a later one has superseded. A request that is the first on its connection has no order against those on another node without clocks. |
| A delayed `Begin` | The participant asks the coordinator after 5 s, and [remembers each producer's last abort](transaction-delays.md) | A table of all ended transactions in each participant, which needs its own expiry by time. |
| Staged offsets | In the shard, beside the group | In the group's state. Its expiry, deletion and quota would each need a rule for them. |
| Idle transactional IDs | The least recently used one is replaced at a limit | Kafka's expiry after 7 days. It bounds no memory: Flink takes an ID for each checkpoint, and each branch has its own. |
| Timeouts | The cluster's time or the leader's monotonic time, whichever passes first | The first alone waits for a clock that was set back, and the second restarts with each leader. |
| The longest timeout | 1 hour | Kafka's 15 minutes, which refuses Flink's default. |

## What failed

- The first version aborted the open transactions of a dropped log, without markers. That is wrong for a decided commit whose marker is still in flight:
  a fork has already shown its records. `End` now reaches closed logs too, by a shard ID that the coordinator stores with each participant.
- Quix Streams with `exactly-once` hung in 6 of 6 runs after a rolling kill. The first guess was the `DUPLICATE_SEQUENCE_NUMBER` in the last lines of its
  log, which was wrong: a blocked call delivers no log lines. The cause is [a bug of librdkafka](https://github.com/confluentinc/librdkafka/issues/5511). It discards a broker that
  Metadata omits, keeps it as the group's coordinator, and waits for it until any connection changes its state. A producer that commits all the time
  hits that less often, since its failed request evicts the entry.

  | Option | Assessment |
  | --- | --- |
  | List absent nodes in Metadata | It changes how all librdkafka clients leave a silent node, and a Metadata request does not show that its sender is transactional. Not measured. |
  | Close the connection if it is idle after AddOffsetsToTxn | It would disconnect every application that sends its offsets early. Not measured. |
  | **Close it if the group's shard has no offsets after 1 s** | Chosen. It costs one peer call for a transaction that stays open that long after its offsets. |

- The retry of a batch whose producer had been archived never succeeded, since the comparison with the stored batch refused its transactional flag.
  `scenarios::archived_producer_retries_a_batch_of_its_open_transaction` failed first.
- librdkafka's test 0103 expects no leader epoch with a missing offset. forklog sends one for sarama, and now only if the request does not require stable offsets.

## Latency

The goal was a commit over 10 partitions in at most three times an append's latency. The first version met it, at 2.2 to 2.9 times the median
([figures](../../docs/guide/transactions.md#latency)); two dependent Raft commits make 2 the floor. The start of a transaction costs more than its commit. Next to try: carry `Begin`
in the entry of the first batch, which saves one of its three commits.

A release build on an overloaded machine missed the goal in three of six runs. The ratios were 2.6, 3.2 and 2.9 with the pause, and 2.3, 3.1 and 3.5 without, at
commit medians of 2.5 to 11.8 ms. No run was on an idle machine.

## Kafka Connect without idempotence

Connect sets `enable.idempotence=false` for its three internal topics after it has read the worker's settings, so no setting changes that
(`KafkaConfigBackingStore`, `KafkaOffsetBackingStore`, `KafkaStatusBackingStore`). It does the same for source connectors, where a setting does.

| Option | Assessment |
| --- | --- |
| Recognize Connect by its client IDs or topic names | A guess at the client. |
| Accept such producers on all compacted topics | A delayed retry would restore a key's older value for good, silently and for every application. |
| **Four worker settings** | Chosen. Connect passes `config.storage.*`, `offset.storage.*` and `status.storage.*` to the topics that it creates, so only those three relax the rule, and the nodes keep their defaults. |
