# Stock clients recover slowly from some faults (open)

**Found by** the fault measurements and the independent check, and listed by the audit of 0.4.0. [The decision on failover](../../decisions/client-failover.md) has the figures and attempts.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| With a silent machine, producers other than librdkafka wait 27 to 70 s, and a consumer with one leader waits for its request timeout | They wait for a response that no other node can send | None in the server; lower the client's timeout |
| After a power loss of all nodes, librdkafka took 63 s to deliver again | Its appends wait for `socket.timeout.ms` on lost connections | The same |
| A librdkafka admin client times out waiting for a silent controller | The client refreshes its metadata only on a new connection, and opens none while it has one. [A removed controller](admin-client-waits-for-removed-controller.md) had that effect too | None in the server |
| `sarama_producer_stalls`: sarama fails sends for 10 s, and 1.22 abandons a partition | [Its circuit breaker, and its end-of-retries marker](../../testing/client-fault-matrix.md) | Report it upstream |
| kafka-python 3.0's `commit_transaction` hangs once its coordinator refuses a connection, and aiokafka's producer ends if a node dies during its lookup | kafka-python drops the request after the exception, and aiokafka takes the failure for fatal | Report them upstream |
| Kafka Connect's retry can store a record twice in its three internal topics | Connect turns idempotence off | None is known |

`tests/transactions/test_python_client_faults.py` shows the two transactional cases. No response precedes either failure, so only the clients can fix them. These are their newest releases:

- In kafka-python 3.0.13, `Sender._maybe_send_pending_request` queues its request again only if `target_node` is `None`. When `await_ready` raises, the handler leaves `target_node` set, and the request is dropped.
- In aiokafka 0.15.0, `Sender._find_coordinator` retries three errors. `KafkaConnectionError` is not among them, and ends the sender's task.

**Expected failures.** `tests/kafka_api/test_silent_machines.py` has kafka-python's producer and consumer at a paused leader, and librdkafka after a power loss, which a proxy imitates by not passing on the end of a connection.
With a request timeout of 3 s, both producers pass. The consumer then needs about 13 s, since it first connects to the paused node again.
In `test_retry_of_an_internal_record_is_stored_once`, a real Connect worker loses one response, and `connect-configs` has its session key twice.
