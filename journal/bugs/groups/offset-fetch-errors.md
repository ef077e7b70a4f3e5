# Stock consumers misread the errors of OffsetFetch

**Found by** the independent test of stock clients.

**Symptom.** After a change of coordinator, aiokafka skipped its whole backlog, and librdkafka kept its partitions and never fetched.

**Cause.** Since version 2 the error was only at the top level. aiokafka reads only the partitions' errors, and takes a missing partition for
"no offset". librdkafka looks for the coordinator again after `NOT_COORDINATOR`, but does not repeat the request.

**Fix.** `offset_fetch_response.rs` lists each requested partition with an error too, and sends `NOT_COORDINATOR` instead of `COORDINATOR_NOT_AVAILABLE`,
which aiokafka and sarama 1.22 do not retry. A request with `require_stable`, or of version 9, gets `UNSTABLE_OFFSET_COMMIT` for its partitions.
librdkafka then does both: it looks for the coordinator, and it retries. Java, kafka-python, kafkajs and franz-go read the top level first.

| Rejected, by the clients' source | Why |
| --- | --- |
| `COORDINATOR_LOAD_IN_PROGRESS` from a node that is not the coordinator | Clients retry it on the same node, and one without heartbeats stays there. |
| Closing the connection | kafkajs reconnects to the same node, and librdkafka gives up if its assignment has changed meanwhile. |
| `UNSTABLE_OFFSET_COMMIT` with the offset -1 | After such a change, librdkafka applies `auto.offset.reset`. The offset -1000 makes it ask again. |
| `UNSTABLE_OFFSET_COMMIT` at every version | sarama reads the partition's error first, and keeps its coordinator. |

The transient errors of the other group APIs were compared with the source of aiokafka, kafka-python, librdkafka, kafkajs and sarama. Each is retried or reported to
the application. aiokafka stops on `COORDINATOR_LOAD_IN_PROGRESS` in Heartbeat and SyncGroup, so those two must never get it.

**Tests.** `tests/groups/test_offset_fetch.py` and `failed_offset_fetch_has_a_retriable_error_for_each_partition`.

**Cost.** sarama with `ReadCommitted` retries on the old coordinator and then reports the error, until its group's next request finds the new one.
