# The Python package and the timings of the clients

## Transport

| Option for operations other than records | Assessment, not measured |
| --- | --- |
| confluent-kafka's admin client | It can create and drop a fork, but not diff, search, promote or branch. |
| The private API key on the Kafka port | Needs its own SCRAM client, and ties the package to an internal format. |
| **The HTTP API** | Chosen. The standard library suffices, and creation can be repeated safely. |

A second address would make the simplest program longer, and a branch's `kafka_config` has none. So a
broker's configs have `advertised.http.address`, and the client asks a random live node, again after a
failure.

Each fork gets its own producer and each replay its own consumer. librdkafka keeps every topic that it
has seen, and an agent uses thousands of names. A new consumer reads its first records in 6 ms.

## The worst gap: 500 ms before the first append

`benchmarks/measure_clients.py` times small, large and wide inputs; `docs/guide/kafka-clients.md` has the results.
The shortest agent task took 522 ms in Python and 27 ms with the command. librdkafka requests its producer
ID from a 500 ms timer, or after a Metadata response if a learned broker is connected. The first response
comes from the bootstrap connection, which does not count.

| First acknowledgement of a new producer, one partition, 4 runs, debug server | ms |
| --- | --- |
| Default | 513 to 516 |
| `enable.sparse.connections=false` | 512 to 514; 17 to 19 with 2,000 partitions. It would open a connection and a thread for each node. |
| One `list_topics` first | 62, 64, 513, 513: a race with the bootstrap connection |
| The same with `retry.backoff.ms=10`, a wrong guess at the remaining 50 ms | 61, 63, 63, 511 |

The 50 ms are the least time between two connections, half of `reconnect.backoff.ms`. The package sets
that to 20 and requests the metadata twice, which also reports a missing name at once.

| Whole task, median and range of 3 runs, release server | Before | After |
| --- | --- | --- |
| Append 10 records | 522 (521 to 536) | 30 (30 to 34) |
| Append 20,000 records to 2,000 partitions | 1,028 (979 to 1,111) | 658 (621 to 686) |
| Replay 2,000 partitions | 353 (303 to 402) | 141 (138 to 196) |

The replay gained from pausing a partition only when a record past its end arrives, where each had been
paused at its end, and from the shorter connection interval. The two were not measured apart, and the
runs before and after were not alternated.

## Other gaps

| Gap | Cause | Outcome |
| --- | --- | --- |
| confluent-kafka reads 1,000,000 records in 6,955 ms, the command in 187 ms | A full prefetch queue stops fetching for 1 s. | `fetch.queue.backoff.ms=5` gives 1,639 ms. The package sets it, and the docs name it. |
| kafka-python did not finish three such reads in about 100 s | CRC-32C in Python. | With the `crc32c` package one takes 11.5 s. |
| `fork drop` of many names (found by reading, not measured before) | One name at a time, and the check of its kind resolved all `fork.offsets`, which for a fork by time is a lookup in each partition. | DescribeConfigs derives only the requested keys, and 200 requests overlap: 947 ms for 1,000 forks. |
| `fork list` of 30,000 forks | | 317 ms, so it was left alone. |
