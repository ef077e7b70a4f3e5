# Ordering late requests without wall clocks

**Problem.** On 12 machines, three `forklog verify` recorders reported 7 `NoStaleName` violations in 110 s, the first before any fault.
No run on one machine had. The [first rule](late-requests.md) counted a change as later than a connection's last response only if both its
catalog index and its wall time were, and all test nodes shared one clock.

## The cause

The simulator now gives each node an offset of 1 to 50 ms. `forklog-simulator 0..100 --generators delayed-requests --faults`, so without any fault:

| Server code | Offsets | Failed seeds |
| --- | --- | --- |
| `3f24e86` | Drawn, but not applied | 0 |
| `3f24e86` | Applied | 31 |
| Index alone | Applied | 0 |

The first violation was `NoStaleName` in 21 seeds: 2, 7, 9, 18, 25, 26, 38, 39, 44, 46, 47, 53, 55, 59, 62, 75, 88, 90, 94, 97 and 98. Of those, 17 were in
episodes of late creations, 3 of shares and 1 of a config change. In seeds 5, 8, 10, 20, 22, 36, 56, 65, 69 and 89 it was `DenseOffsets` (4), `ForkExists` (3),
`ForkIsolation` (2) or `FreshSetting` (1). So late appends and drops reached newer forks too, which the machines had not shown. A seed's schedule changes with the code.

## Keeping the index fresh

The wall time was there only to avoid refusals, since a node's index lags by up to two report intervals.

| Option | Assessment |
| --- | --- |
| The lagging index alone | Safe, but a new client is refused just after a change through another node, and librdkafka does not retry. Not measured. |
| Ask the controller during each handshake | Production connections would wait for the controller, and HTTP has no handshake. Not measured. |
| On a conflict, compare the change's age with the response's | No broadcast, but the error is one message's latency, so a busy host still refuses. Not measured. |
| Send the index to all nodes before acknowledging | Chosen, for reuses, creations with `name.reuse=true` and changes of settings. Any other fork sends nothing. It costs those changes a round trip, and up to 1 s while a node has just stopped answering. |

A wrong first guess was that only reuses need the broadcast. A name's first creation also superseded its second, so a new connection was refused if it recreated a young fork through a third node.
Broadcasting every drop would slow the default path. Instead, a creation without `name.reuse` supersedes no other creation: its own late attempts find the name retired.

## A shared admin client

Agents that reused their names on one librdkafka client were refused for two reasons, both found by reading. A connection took a new identity after each response, so that
its retry superseded its own timed-out command, and its own earlier change then counted as another's. Now the identity has the response count, and only a later request of the
connection supersedes. Also, each node named itself as the Kafka controller, so every Metadata response could move the client to an older connection. All nodes now name the same one to a
client. That made the 16 bits of client digest in each connection ID unnecessary, which had let a client's own delayed deletion remove the topic that it had recreated.

Changing the identity only after a timeout was rejected: a node can repeat its call to the controller, so a command can outlive a successful response too.

16 threads create, describe and drop forks for 4 s, three times each way in turn, on a host with a load of 80. Only the two rows of one build are comparable.

| Build | Names | Forks a second | Creation p99, ms | `NOT_CONTROLLER` |
| --- | --- | --- | --- | --- |
| `3f24e86`, release | New | 267, 237, 204 | 608, 129, 244 | 0 |
| | Reused | 52, 70, 45 | 742, 575, 445 | 49 |
| Index alone, debug | New | 114, 124, 130 | 493, 308, 386 | 0 |
| | Reused | 115, 143, 144 | 541, 345, 96 | 0 |

## Groups through replay nodes

A forwarded request had the replay node's wall time. Sending its age instead would omit the time spent in the link to the coordinator. So the replay node first reads the coordinator's
monotonic clock, and subtracts the age plus 10%. That is one more round trip for each commit, deletion, join and heartbeat of the consumer protocol; not measured. A cached reading would
save it, but its error grows with its age, and stock admin clients do not repeat a refused group request.

The margin alone refused valid joins: after 4 s without a request, it dated a member's last response before the start of the coordinator's term. So a connection also keeps its previous reading.
One that arrived before the last response is a lower bound without any margin, and the later of the two bounds counts.

## What was withdrawn

- **The order of refusals and earlier attempts.** It took three tables and 22 bytes in each produce entry, and could not be completed, since a refusal for a missing name or grant reaches no shard.
  It also failed other clients' valid creations. An error now describes only its own attempt, and a request ID still closes all attempts.
- **The age check of promotions.** It compared the receiving node's wall clock with the leader's, and ignored requests under 1 s old. `expected_record_count` is exact.
- **The exceptions for kafka-python and Java.** kafka-python kept its connection and got the refusal after 1 s, so a deletion that arrived later than that deleted the recreated topic.
  Only a new connection proves that a request followed the refusal. kafka-python 3.0.13 discards a response that it reads together with the end of the stream, so its caller now sees one `KafkaConnectionError`.
- **Record timestamps as proof of a recent `acks=0` append.** The connection is closed instead.

## What stays for release 0.3

The shard's table of refusals cannot be deleted. Apply refused a batch by it, so a replica that ignored an old entry's origin would store that batch, and all its later offsets would differ. That holds in a mixed
cluster and when an old WAL is replayed. `legacy_refusals.rs` applies such entries, and no new leader writes one.

Catalog entries keep their two time fields for the same reason. New nodes write 0 for a request and the maximum for a change, with which the old comparison is decided by the index alone, on old replicas too.
Until protocol version 6, nothing is broadcast, so a recent request can be refused once, and forwarded group requests still have a wall time.

## Timers that remain

None compares two clocks.

| Timer | Why |
| --- | --- |
| A refused connection drains for 250 ms to 1 s | It only spares the client's other requests a disconnection. |
| A listener that has not seen its backlog empty for 250 ms dates new connections earlier | The kernel accepts connections for a paused process. It also [reports their age](../bugs/late-requests/stalled-listener-refuses-new-connection.md). |
| A group request waits 20 ms for the end of its stream | It only adds refusals that nobody waits for. |
