# Making stock clients leave a node

## A silent machine

Elections take under a second, but a silent node closes no connection and sends no error. With release 0.1, default librdkafka
clients waited until it returned or for 60 s. The project's own client hid that, since it asks other nodes by itself.

librdkafka 2.16 drops a broker that a Metadata response omits, retries its requests, and looks for a new coordinator if
that broker was one. So one refresh fixes producers, consumers and commits. The live nodes can cause it in two ways.

Three nodes on one machine, nine pauses of 8 s for each signal, alternately, with five clients of each kind. The figures
are the clients that took more than 3 s, of 45.

| Client | The connection is closed at its next request (`c74f8e5`, removed in `409a867`) | One partition gets NOT_LEADER_OR_FOLLOWER |
| --- | --- | --- |
| librdkafka producer; consumer | 0; 0 | 0; 0 |
| Java consumer | 18 | 0 |
| kafka-python consumer | 1 | 5 |
| Java and kafka-python producers | 45 | 45 |

The error is chosen. Java sends Metadata to a connected node, and after the closes the silent one is often the only such node.
The error also costs no TLS handshake, login or fetch session, so there is no reconnection storm to pace.

- The node waits 250 ms after a peer has become absent, during which a probe can still find it. The error carries no
  leader hint, since a hint would replace the refresh.
- The first version kept the error pending after the node had returned. franz-go waits 5 s after each such error, and
  one of its stalls was probably that. It now lapses.
- The project's client is exempt, and was recognized by ApiVersions 0. That exempted aiokafka too, whose consumers were all slow.
  With the error 16 of 45 were, so its fetches now get it. Its producers gained nothing.
- Reasoned from the source, not measured: naming the silent node as the preferred read replica would leave a Java consumer's live
  connections idle, so that it selects one for Metadata. If no refresh followed, all partitions would stall instead of some.

Other producers keep a batch that is in flight until their request timeout, whatever the metadata says. No server can end that wait.

### Consumers of one node

With the first [blocks of partitions](partition-locality.md), a group of 20 consecutive partitions often fetched from one node. In one run of `measure_faults.py` on 12 nodes, librdkafka's slowest delivery was 15 s
for a silence of 9 s, and 3.7 s for a cut, against 1.0 s for the built-in client. No live node has a fetch of such a consumer to fail, so it waits for the node's return or for 60 s.

The first guess was that its coordinator could make it refresh. The sources of librdkafka and of Java's `NetworkClient` rule that out:

| Option | Assessment |
| --- | --- |
| An error in a heartbeat or a commit | It causes FindCoordinator, and no Metadata. Not measured. |
| The coordinator closes its connection | Both clients then send Metadata to a connected broker, and the coordinator's connection is none. librdkafka takes the one that it used last, which is the silent one. On its new connection it skips topics that it has cached. Not measured. |
| A rebalance, in which the group's leader asks the coordinator for Metadata | It waits for a heartbeat of 3 s, stops every group of the cluster, and misses consumers without a group. Not measured. |
| Keeping the coordinator off the partitions' leader | It gains nothing without one of the above. |
| **Chosen:** [neighbouring partitions have different leaders](partition-locality.md#even-and-odd-partitions) | In one run with only that change, the slowest delivery was 1.5 s for the silence. For the cut it was 2.3 s, and 1.6 s once the script had stopped taking 0.5 s to cut all links. [Later runs](../measurements/release-0.4-failures.md) took 1.8 to 2.2 s for both. |

`test_librdkafka_consumer_of_a_range_leaves_a_silent_node_without_a_timeout` times out after 60 s without it. A consumer whose partitions have one leader, as one partition does, still waits for its request timeout.

### A power loss of all nodes

After one [on 12 machines](../measurements/twelve-machines.md), half of the generators had a p99 of 8 to 11 s. A rebooted machine resets a lost connection only when data arrives, and a client whose fetch
the kernel had acknowledged sends none. The built-in client asked other nodes, but those listed the node again. So it waited for its request timeout of 10 s.
Killed processes hide that, since their kernel closes the sockets. The fault `power-loss` of `measure_faults.py` replaces the nodes' network namespaces instead.

| Slowest delivery, s; 12 nodes on a busy host, alternately | Runs |
| --- | --- |
| Before | 10.5, 10.5 |
| The client sends ApiVersions once a second behind a late fetch or append | 2.5, 4.2 |

About 1.5 s of that is the restart. TCP keepalives would need no request, but each idle connection would send one a second. That was not measured.
No server can do this for a stock client. librdkafka took 63 s and 2.5 s in two runs, and had not recovered when a third ended after 20 s. Its log showed appends that waited for `socket.timeout.ms`.

### An admin client

The independent test found that a librdkafka admin client failed with "Timed out waiting for controller" after `cluster remove`. Any stop of that node does it. A client without topics refreshes its metadata only on a new
connection or after 5 minutes, and opens no connection while it has one. In release 0.3 each node named itself as the controller, so the client lost its only connection.
Now all nodes name the same one, which keeps a client's changes on one connection.

So a node closes an idle librdkafka connection that has never produced or consumed, once the controller that it named there is no longer a broker. Naming itself again would bring back the refusals of changes that
look late. `test_librdkafka_admin_client_leaves_a_controller_that_has_stopped` fails without the close. If the controller is silent and connected, the client still waits for its timeout.

### Rebootstrapping

Java's `NetworkClient` fails a request in flight in three cases: its timeout, the end of its connection, and a rebootstrap, which closes the connections to all nodes of its
metadata. Since Metadata 13 a server can demand that with REBOOTSTRAP_REQUIRED. The commit "Make Java rebootstrap after a silent loss, as an experiment" does so on each
connection that is older than the loss.

One of six nodes was paused for 40 s, with Java 4.3.1 producers on their defaults (one run):

| `bootstrap.servers` | Slowest acknowledgement of each producer, s | Its records that took over 3 s |
| --- | --- | --- |
| Three live nodes | 1.3, 1.3 | None |
| The paused node and two live ones | 1.3, 1.4, 1.4, 1.4, 1.5, and 32.5 | 73% for the last |
| Only the paused node | 42, until it resumed | 96% |

Without the error, only the paused node's partitions wait, for 30 s. With it, a producer that knows one address stops entirely, and for good if that machine is dead.
So it is the setting `rebootstrap_enabled`, which is off. Two ways to make it safe were only reasoned about:

- A node cannot learn a client's list. It could remember whether clients have bootstrapped from it, but would forget that in a restart.
- A hint in a Produce response adds nodes to the client's metadata, but only for a partition that the metadata has, and the rebootstrap has removed all.

## A node that is cut off from its peers

It answered Metadata with itself as the only broker, so a client forgot all others. Listing the absent nodes is not enough: such a
node is idle, so Java keeps selecting it, and after a restart it does not know their addresses. It now closes the connection.
A node in a minority that still has leaders answers, with the absent nodes listed, and closes only idle connections.

## A crash of kafka-python

The first run with all clients showed that every kafka-python consumer ended with `UnknownBrokerIdError` after a node's restart, also on
release 0.1. Fetch 12 can name a new leader but not its address, and the client's last metadata lacked the node. Kafka
sends that hint only from version 16, and now so does forklog.

## Runs on separate machines

[Operations](../../docs/operations/operations.md#failover) has the three runs at 110 MB/s. Their longest append gaps, over all failures, were 1.5, 1.3 and 1.2 s.
A fourth cluster ran release 0.1 at the same time: librdkafka took 28 s after a silence of 20 s, and 5.7 s at the zone's return.
That one run did not reproduce the capture by a cut-off node.

Three earlier runs at 150 MB/s failed for other reasons:

1. Every failure after the third minute seemed to cause lasting overload. The disks of 8 GB were full: with `memory_limit_mb=8192` the WAL
   had grown to 4.4 GB. Only `disk_limit_mb` bounded it. The file system's size now does too.
2. A machine went silent 27 s after another's restart, while three replicas of that one still lagged. Their shards stopped for 7 s. The limits on
   catch-up are the suspected cause, since this network's round trips often exceed their threshold. They were [compared with none](catch-up-limits.md) later.
3. After the loss of a zone, the append gap was 1.2 to 2.0 s, and deliveries then fell behind by 8 s. One survivor lost 18% of its CPU to other tenants, and its
   peer connections had round trips of 75 ms and retransmissions. The leaderships were even, 12 on each node. So that load is beyond the slowest machine.

## Drains

The goal is 1.5 times the usual p99 in any 5 s. In three runs with nothing but a drain, two generators each, the worst 5 s were 187 and 88 ms, 79 and 53 ms,
and 95 and 97 ms, against about 65 and 50, 37 and 35, and 56 and 40 ms before. Afterwards p99 returned to within about a third of its former level.
That suggested the copies as the main cause. [Later runs](catch-up-limits.md#a-drain) point at the destination's disk.

## The return of a silent machine

Default Java consumers took 3.5, 3.3 and 2.0 s around a silence of 20 s. The first guess was that they sent Metadata to the silent node.
But with silences of 6 to 12 s, eight consumers' logs showed new metadata within 1.3 s in all 32 cases, even on a saturated machine.

The delay comes at the node's return. A consumer's last fetch to it is still pending, and Java sends a node one fetch at a time. TCP
retransmits it after about 13 and 27 s, and the node took its shards back after about 23 s. Java's producers show the same
backoff: they resume after 27 to 30 s, whether the silence lasts 16 or 20 s. A paused process hides this, since its kernel acknowledges the request.
Those times are from the clients; no packets were captured.

The next retransmission is due by twice the silence, so since `86cfb6d` the leaderships wait that long, and at most 20 s after the return.

| Slowest of five Java consumers, s | Silences of 20, 20 and 16 s in one run | A new cluster for each silence of 20 s |
| --- | --- | --- |
| Before | 4.4, 4.1, 6.7 | 2.8 |
| After | 1.5, 1.4, 1.3 | 1.3, 1.4 |

The order was before, after, after, before, after; another run before the change failed to start its clients. The rest is the election and the 400 ms in which
the node counts as lost. The cost is that the survivors lead its shards for up to 17 s longer.

## New clients across a cut link

`benchmarks/measure_new_clients.py` ran beside 110 MB/s while one link was cut for 40 s, three times. The second link was one of the controller's leader.
[Operations](../../docs/operations/operations.md#failover) has the times. In the first run, only the nodes at the link's ends had a creation of 2 s, which is the transport's
timeout for a call that was sent before the relay began. One read failed, about 2 s after the controller's link was cut: librdkafka does not retry
a watermark query after `NOT_LEADER_OR_FOLLOWER`. The read of 6.2 s in that run was not traced.

## Consumers that no error moves

With a node paused for 70 s, the consumers above 3 s were 0 of 9 for kafka-python, 1 for aiokafka, 2 for franz-go, and 9 for sarama and kafkajs.
sarama's typical 32 s are its read timeout and its backoff of 2 s.

After a kill, 10 of 36 kafkajs measurements exceeded 3 s, and the worst took 44 s. Its logs show consumers that keep connecting to the dead node until they crash
and restart. The rest is probably the session timeout of their former member; that was not confirmed.
