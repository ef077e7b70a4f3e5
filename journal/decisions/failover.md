# Handover and failover

## Problem

A restart should cost milliseconds, a killed leader at most 1.5 s, and a silent one 3 s. In
[the fault campaign](../testing/fault-campaign.md) a power loss cost 1.0 s, and a pause or a cut 3 to 4 s, although the
election took 1 s in each case. The first graceful shutdown had never been measured with a stock client.

`benchmarks/measure_failover.py` gave the figures: the longest delay in ms, as the median over three nodes. The three
columns ran at the same time on one disk, so single outliers are noise.

| Acknowledgement / delivery | `24f58d0`, defaults | `5e6b7ed`, defaults | `5e6b7ed`, fast settings |
| --- | --- | --- | --- |
| SIGTERM | 230 / 232 | 124 / 123 | 22 / 21 |
| Leadership returns | 212 / 212 | 120 / 141 | 44 / 47 |
| SIGKILL | 811 / 1,302 | 694 / 713 | 589 / 1,201 |
| Pause of 5 s | 5,234 / 5,235 | 5,175 / 5,176 | 1,914 / 1,915 |

## A handover

The old leader refused appends from the start of a transfer, when it could name no successor. The client asked
for metadata, often got no leader either, and backed off twice.

| Option | Result |
| --- | --- |
| Hold the refusal until the view names the successor, for 100 ms at most | Chosen. It saves one backoff: 230 to 124 ms. |
| Forward the batch to the new leader, and acknowledge it | Not measured. It would hide the remaining backoff, but the client must still be refused once to move, and its later batches could pass the forwarded ones. |
| Hold Metadata responses during an election | Not measured. Responses are in order, so it would stall the connection's healthy partitions for 0.5 s. |

Wrong guess: that a leader hint makes librdkafka retry at once. It updates the leader from the hint, but still
applies `retry.backoff.ms` to the batch. The server's share of a restart is about 10 ms, and the rest is that setting.

## A process that ends

Its connections close at once, but a closed connection proves nothing: a proxy can close it too, and the leader's
lease rests on its followers granting no vote for 450 ms. So the followers only campaign earlier, just after that
promise instead of at 600 ms. By itself that took an acknowledgement from 723 ms (`d0d76d6`, a busier machine) to
694 ms with default settings, where librdkafka's backoff of 100, 200 and 400 ms quantizes the result. With 200
nodes, the 8 shards of a killed node had new leaders after 0.49 s.

A shorter `retry.backoff.ms` alone made a kill slower: 1,437 ms. The doubling then starts lower, and its attempts
at 640 and 1,270 ms straddle the election. `retry.backoff.max.ms=100` removes that. Why a consumer still
takes 1.2 s with the fast settings is not known.

## A node that goes silent

Here the client is the limit: its connection stays open, and no error tells it to ask again.

| Option | Result |
| --- | --- |
| A short request timeout | The campaign's recorders used 2 s, and saw 3 to 4 s. Under overload it adds retries to the load. |
| Periodic metadata refreshes | The only way for a stock client: 1.9 s with one refresh a second. |
| Ask another node when a response is 200 ms late, and disconnect if the cluster no longer lists the node | Chosen for the project's client. It costs nothing while responses are on time. |

For that, the cluster must drop a silent node from its list sooner than after three missed reports. The elections
already tell: a node whose report claims shards that others now lead, and that does not correct it in 150 ms, is absent.

- The first version needed only one such shard. Once reports were [rate-limited](../measurements/cluster-scale.md), a live node
  could have counted as absent, with all its other shards. It now takes most of them.
- The client first believed any node's list. A scenario in which the asked node was itself cut off showed it closing
  a healthy connection in the middle of a topic's creation. A list with a minority of the known nodes is now ignored.

## Protocol versions

Negotiating each connection is not enough for an upgrade, because a replicated command reaches every replica,
whatever its connection speaks. So the cluster map also holds one committed version, which gates new commands.
The alternative, taking the minimum of the live nodes' reports at each request, forgets a node that is down, and
cannot keep an older binary out afterwards. Neither has been tried with two real releases: the test sets
`max_protocol_version`.
