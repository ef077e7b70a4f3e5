# Late requests

The wall-clock comparison and the record of refusals below were later [replaced](request-order.md).

**Problem.** A request can wait in a link, in a paused node or between nodes, and run after its sender gave up. Release 0.1
remembered only the IDs of successful catalog commands. Directed tests on `04265a5` showed a promotion that ran again and took
an unreviewed record into production, a drop that followed its retry's "not found", and a stock DeleteTopics that deleted a recreated topic.

## Which requests are late

| Option | Assessment |
| --- | --- |
| Honour the request's `timeout_ms` | A node cannot see the time spent in a link or a socket. Not measured. |
| Discard a request whose connection has closed | The close is delayed with the request. Not measured. |
| Refuse after a long silence of the connection | It refuses every idle admin client. Not measured. |
| Refuse if the target is newer than the connection's last response | It refuses an idle client that deletes a topic which another has just created. Not measured. |
| Refuse if another connection has since reused the name, or changed what the request would change | Chosen. |

The rule looks for the traces of a retry. So a retry must leave one also when it is refused: "not found" makes the next creation of that name
a reuse, and "already exists" counts as a creation. A request with an ID has its final refusal committed before it is sent. Each such refusal costs one catalog entry.

A waiting sender on an idle connection looks the same as a late one. It gets a retriable error, which is itself a response, so its next attempt passes.
kafka-python repeats DeleteTopics by itself, and librdkafka reports the error; `tests/consistency/test_late_requests.py` shows both.

## Ordering a response and a change

| Option | Assessment |
| --- | --- |
| The catalog index that the node knows | Safe, but a node does not learn of most forks. A name that is reused through one node would be refused on a new connection to another. Not measured. |
| Tell all nodes before acknowledging a change | A round to every node for each fork. Not measured. |
| Ask the controller before each response | Production would need the controller. |
| The cluster's wall time | A clock that is ahead would refuse every retry until the others reach its time. Not measured. |
| Both: a change is later only if its index and its time are | Chosen. The time avoids needless refusals, and the index, which a refusal raises, ends them. |

Three first guesses were wrong:

- A change in the millisecond of the last response counted as earlier. But a retry on a fast network has that time, and the simulator's delayed requests revived dropped names.
  A tie now counts as later, and the time is in microseconds, so that a tie is rare.
- A node used its own clock only within 50 ms of the cluster's time. Just after a node's pause, that refused a request on a new connection. By the code, queued reports
  set the cluster's time back, and its return must last 5 s. The peers' latest reports now confirm the clock too.
- A topic counted as old if the node's map was. But a node that was cut off gets a topic that its map lacks from the controller, and a late append reached it in 1 of 150 seeds.

The time is taken before the response is written, and counts only once a read of the socket has had to wait. Otherwise a resumed node's answer to the first of two
buffered requests would make the second look recent. A connection's own changes never count against it, so a pipelined create, drop and create works.

An HTTP request can be the first of its connection, and the kernel accepts connections for a paused process. If a listener has not seen its backlog
empty for 250 ms, new connections get the time at which it last did. `TCP_INFO` would be exact, but the simulator has no equivalent.

## Where each request is checked

| Requests | Check |
| --- | --- |
| Creations, drops, configs, partitions, leases, shares, acceptance, users, node states | At apply, by the effects of the command. The match has no default, so a new command must be classified. |
| Produce, HTTP appends, DeleteRecords, OffsetCommit, OffsetDelete | The name is resolved to an ID. The catalog is asked only if that log is newer than the last response. |
| DeleteRecords up to the end | Also at apply. |
| Group requests | In the coordinator's memory, since groups must work without the controller. A new term of the shard since the last response also refuses. See `journal/bugs/late-requests/late-group-requests.md`. |
| Promotion | At its start in the catalog, and by a fence in the shard. |

The catalog keeps 65,536 entries for forks and as many for the rest, so that agents cannot evict a topic's.

## Promotion

The first design stored the chosen offsets in the catalog, for all attempts to share (not built). That is unnecessary: an attempt chooses its
records before it commits its start. If the start precedes the retry's answer, so do the records. If it follows, the catalog refuses it.

That leaves an attempt that has started and is delayed on its way to a leader, while the retry is refused. A sweep of that delay in steps of 1 ms showed
records that entered the parent after a report of none. So a refusal now fences the earlier attempts in each shard and reads what they
appended. A fork that no attempt has started to promote needs neither step.

Refusing at once also refused the second of two concurrent promotions of one fork. A superseded request now repeats its check for 1 s, and succeeds if the other has promoted its records.

## What remains

A request that got no answer, and that nothing has superseded, can still run. For the rest, see [the late requests that still ran](../bugs/late-requests/late-requests-still-run.md).
