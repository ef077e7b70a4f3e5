# librdkafka's integration tests

librdkafka at commit `4c3b017c3` (2.15.0) was built outside the repository. Its 102 tests that need a
broker, apart from those for share groups, ran against three nodes with each group protocol, and with
`TEST_KAFKA_VERSION=4.0.0`. The nodes were debug builds on a 32-core host with a load average near 100.

## Harness

Most tests rely on automatic topic creation.

| Option | Assessment |
| --- | --- |
| Add it as a setting | A producer that outlives its fork would create a production topic under the fork's name. |
| Patch the client | It would no longer be the stock library. |
| **A TCP proxy that creates the topics of Metadata requests that allow it** | Chosen. Neither the library nor the server changes. |

The nodes had `producer.idempotence.required=false` and `group_consumer_session_timeout_ms=10000`. A script
translated `kafka-topics.sh` to `forklog topic`. A test stops at its first failed subtest, so the runner got
a variable that skips subtests, and such tests ran again without the unsupported ones.

## Result

| Group protocol | Passed | Failed | Skipped |
| --- | ---: | ---: | ---: |
| `classic` | 81 | 13 | 8 |
| `consumer` | 77 | 15 | 10 |

Both have the same 13 failures, each from an unsupported feature. The consumer protocol's other two are 0045 and
0127, explained below. The library's own unit and mock tests need no broker, and were not run.

0033 ran alone: once, beside other tests, its pattern matched topics that it had deleted, which the proxy
can create again for another client. 0045, 0107 and 0111 also ran in the scenario without automatic creation.

### Fixed

| Test | Fault |
| --- | --- |
| 0044, 0069, 0112, 0113 | No CreatePartitions. |
| 0092, 0129 | `max.message.bytes` was described but could not be set, so writing back a topic's configs failed. Both tests then stop at a feature below. |
| 0081 DescribeCluster, DescribeTopics | No authorized operations. |
| 0113 `n_wildcard`, consumer protocol | A [needless revocation](../decisions/consumer-protocol.md#noticing-topics). |

### Unsupported features

All were in `docs/guide/kafka-clients.md`. Six more tests failed for lack of [transactions](#transactions).

| Feature | Tests that fail | The other subtests |
| --- | --- | --- |
| Compaction | 0011 | Pass |
| | 0077 | |
| `LogAppendTime`; `message.format.version` | 0052; 0092, which runs only with a broker version below 4.0 | |
| Kafka's ACLs | 0109, 0115, 0119 | |
| Manual replica assignment, ACLs, SCRAM administration, broker and group configs, recompression, list configs | 0081 | Pass, DescribeTopics only on idle cores |
| Share groups | 0135, run with SCRAM | Pass |

Skipped by the suite itself: 0028 and 0047 (its known issues), 0097 (needs its own certificates), 0101
(fetching from followers), 0126 (OAUTHBEARER), 0142 (re-authentication). Without SASL also 0135, at version
4.0 also 0092, and with the consumer protocol also 0084 and 0132.

### Transactions

These ran later, from commit `a0b50d36e` (2.17), with both group protocols against three nodes with `producer.idempotence.required=false`. Instead of the proxy,
the test harness created the three topics that rely on automatic creation. 0098 ran with both of its producers, Java 4.3.1 and librdkafka.

| Test | Result |
| --- | --- |
| 0055, 0061, 0098, 0129, 0137 | Pass. The part of 0055 that uses the library's mock broker miscounted its Metadata requests under load. |
| 0103 | Passes, after [one fix](../decisions/transaction-coordinator.md#what-failed) |

### Assumptions of the tests

| Test | What happens |
| --- | --- |
| 0045 `resubscribe_with_regex`, consumer protocol | It expects two assignments, because Kafka resolves patterns later than names. forklog sends one with all partitions. |
| 0045 `topic_remove` and `non_exist_and_partchange`, consumer protocol | They expect the revocation of all partitions, as in an eager rebalance. |
| 0113 `t_max_poll_interval_exceeded`, consumer protocol | The client stops its heartbeats without leaving, and the test allows 30 s. It fails with the default session timeout of 45 s. |
| 0113 `n_wildcard`, classic, 1 of 72 runs | The client discards its SyncGroup response after a metadata change, and the test waits for that callback. |
| 0113 `b_subscribe_with_cb_test`, classic, 3 of 240 runs | The leader rejoins before the follower's SyncGroup, which gets `REBALANCE_IN_PROGRESS`. The final assignment is right, but the test counts callbacks. |

### Load

| Test | What happens |
| --- | --- |
| 0081 DescribeTopics | A missing name got `LEADER_NOT_AVAILABLE` in four runs. It may be a fork, and a connection with production traffic waits only 25 ms for fork work, whose threads an overloaded host starves. It passes on reserved cores. |
| 0055, 0127 | Each missed a latency bound once, and passed in the other runs. |
