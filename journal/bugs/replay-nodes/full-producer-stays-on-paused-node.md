# A producer that sends nothing stays on a paused replay node (open)

**Found by** CI: `test_clients_leave_a_paused_replay_node` failed once on a busy host. Both producers waited for their request timeout of 60 s. Release 0.4 had one such failure too.

**Cause.** A live node makes a producer refresh its metadata by [refusing one batch](../../decisions/client-failover.md), so it needs a request. The test's producers stopped sending at 2,000
unacknowledged records. In a copy of that load, two of six partitions were on the paused node, so the limit was about 1.3 s away, and the controller took the node out of service after 1.17 s.
A producer that stops earlier always stays: `test_waiting_producer_leaves_a_paused_replay_node` sends one record to the paused node, and is expected to fail.

**Failed attempt: closing the idle connections.** librdkafka refreshes after a close, but only through a broker that is still connected (`rd_kafka_broker_any_usable`), and does not reconnect without a record
to send. In an experiment, 20 producers each waited for a paused replay node. Two seconds later, the sockets from half of them to the live nodes were shut down.

| Replay nodes | Had left 8 s after the close | Had left without it |
| --- | --- | --- |
| 2 | 0 of 10 | 0 of 10 |
| 3 | 5 of 10 | 0 of 10 |

With two nodes the request always goes to the paused one, and with three it is a race between the closes. A close can also do harm: the client skips its cached topics on a new connection, which gets no refusal,
so a producer that sends again later would lose the refresh that it gets today (from the source; not measured).

Holding a response while a peer's heartbeat is overdue would move the deadline from 1.2 s to about 0.5 s, and delay appends after each late heartbeat. It does nothing for a producer that waits for one record. It was not built.

**The flaky test.** It demanded what no node can do whenever its load lost that race. Its producers now queue up to 90,000 records, so they send until the node is out of service. Its assertions and its timeout are unchanged.

**Cost.** None, since the nodes are unchanged.
