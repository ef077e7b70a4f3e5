# Broker aliases for librdkafka

On twelve machines at 10 MB/s a node, release 0.3 had a p99 of 90-96 ms with librdkafka, and 33-56 with its own client.

## What limits the client

From the source of librdkafka 2.16:

| Limit | With idempotence | Without |
| --- | --- | --- |
| Partitions in a request | 1 | 1 |
| Requests in flight to a broker | 5 | 1,000,000 |
| Requests built ahead of those | 1 | 1 |
| A partition starts a request | While it has under 5 *records* in flight | Always |

With P busy partitions on a node, each therefore gets a turn after P / 5 commit latencies. No server can lift the last limit, which costs a busy partition up to one more commit latency.

## Options

| Option | Result |
| --- | --- |
| Acknowledge before the commit | It breaks the first guarantee. |
| Answer out of order, since librdkafka matches correlation IDs | It is outside the protocol, and leaves the window at five. Not measured. |
| A port for each alias | The node could tell aliases apart, but every firewall and container mapping would need the ports. Not built. |
| Aliases at one address, for all clients | Every librdkafka consumer gets a thread for each alias, and its fetches are split. ListGroups repeats each group, since the client asks every broker. Not built. |
| Aliases for Metadata requests that allow topic creation, as a producer's do | An admin client sends the same request for `list_topics(topic)`. Not built. |
| A leader hint (KIP-951) in a successful response | The client takes it only with a higher epoch, and then ignores metadata with the true one. Not built. |
| **Chosen:** aliases on connections that have produced, for a client that has filled its window | It costs other clients nothing. The client refreshes its metadata only after an error, so one batch waits for `retry.backoff.ms`. |

Before 2.10, librdkafka merges brokers with one address. Since then it removes the brokers that a Metadata response lacks, so a response without aliases, as from a restarted node,
moves the producer back until it fills a window again. Idempotence keeps its order through such moves, which is why only idempotent producers get aliases.

## On twelve machines

One host has neither the machines' round trip nor, in its kernel, `netem`. So the question for machines was: do aliases bring librdkafka's p99 to that of the built-in client, and what do they cost in CPU time?

Twelve servers and eight generators of 6 vCPUs, 400 partitions, 32 librdkafka producers, 10 MB/s a node, and alternating phases of 10 s. The build was before replication rounds.
In every run, the worst server lost 1.5 to 3.0 cores to other tenants, so only the differences count. No check failed.

| IDs a node | Fetch coalescing | p50, ms | p99, ms | Generator's own delay, p99 | Server's cores; connections | Generator's cores; threads |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Off | 78, 75, 67 | 519, 542, 438 | 5, 15, 4 | 2.3; 305 | 2.8-3.1; 484 |
| 8 | Off | 31 | 114 | 38 | 2.6; 528 | 3.6; 820 |
| 8 | On | 34, 38, 35 | 209, 191, 193 | 124, 104, 66 | 2.4-2.5; 528 | 3.4-3.5; 820 |
| 4 | On | 45 | 223 | 49 | 2.3; 401 | 3.1; 628 |
| Relay, 1 | | 29 | 163 | | | |
| Relay, 4 | | 27 | 176 | | | |

Aliases halve p50, and bring forklog near the relay on those machines. The goal of 25 ms is not shown. The relay gained nothing from them, so it did not predict this result.

Each producer gained 84 threads and connections, and the consumers none. At 60 nodes a producer would have 240 instead of 60, and a node with 160 such producers 640 connections (computed).
The generator's own delay rose with aliases. The cause is not traced: it may be its 336 further threads, or the client's locks while it adds brokers.

## Four instead of eight

On machines, eight aliases made 160 producers [fall behind by seconds](../measurements/twelve-machines.md#the-first-set-of-machines). One host reproduced that with 12 nodes in tmpfs, 400 partitions, and
a patch that held each acknowledgement for 15 ms. `69e4e92f` has it, and `6e45659c` reverts it.
Deliveries were not held, so they show the wait for the window. The clients had a sending thread each, and reserved cores. Each cell is the delivery p99 of one run of 4 to 6 s, in ms.

| Producers; MB/s | Clients' cores, of those needed | 1 ID | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| 3; 12 | 6 of 4.5 | 72 | 12 | 5.3 | 3.0 |
| 16; 30 | 9 of 8.5 | 12 | 5.2 | 4.7 | Did not start |
| | 6 of 8.5 | 24 | | 18 | 34 |
| | 4 of 8.5 | 142 | 207 | 268 | 909 |

That run failed in the generator's set-up. Four IDs give nearly all of the gain, and still gain on a machine that lacks a third of its cores, where eight lose. So the default became 4.
**With half of the cores that it needs, a client is still slower with aliases.** Probably a full window made it batch, and more threads hold the [lock that a send needs](../measurements/librdkafka-latency.md#one-sender-for-many-producers).

Not built: a count for each client, from its records a second times their commit latency. It would give those 16 producers 2 IDs. But any node can answer the client's Metadata request, and under skewed load the nodes would disagree.

## Off by default

The [second set of machines](../measurements/twelve-machines.md#the-second-set-of-machines) had servers without stolen time, and generators with idle cores. Delivery p99 in ms, with that of the median generator:

| MB/s a node; producers | 1 ID | 2 | 4 | Median round trip, ms |
| --- | --- | --- | --- | --- |
| 10; 32 | 28, 75, 58 (23, 34, 26) | 31 (25) | 60, 49, 27 (21, 22, 21) | 3.5; 3.9; 4.0 |
| 25; 160 | 157, 315, 289 (132, 203, 180) | 803 (311) | 1,113, 1,448, 1,727 (352, 619, 262) | 11; 18; 18 |

The counts did not alternate. Commits now take 6 ms at 10 MB/s a node, so the window rarely limits a producer, and aliases gain a few milliseconds. At the user's load they are five times worse.
The longer round trip suggests why: a full window makes the client put several records into a request, and without it the network gets a packet for each record, and another for its response.
A node cannot tell a slow commit that needs a wider window from a slow network that needs fewer packets. So the default is 1. Not measured: aliases that are withdrawn when the round trip rises.

## On while a node has headroom

[Six servers with idle generators](../measurements/stock-clients-on-machines.md#what-sets-p99) showed that the window does limit a producer at 10 MB/s a node, as soon as one server commits 3 ms later than the others.
Delivery p99 in ms, with the mean commit of the slowest server. The counts alternated, except in the first two runs with one ID.

| MB/s a node; producers | 1 ID | 2 | 4 |
| --- | --- | --- | --- |
| 10; 32 | 160 (14), 57 (11), 73 (12), 48 (10) | 63 (18), 31 (11) | **35 (17), 38 (13)** |
| 25; 160 | 159 (22), 213 (25) | 308 (54) | |
| 25; 32 | 230 (10) | 215 (17) | |

So aliases help where the network can carry a packet for each record, and hurt where it cannot.

| Signal | Assessment |
| --- | --- |
| The connection's round trip, against its minimum | It was about 3 times the minimum at 10 MB/s, and 8 times at 25. Stolen time raises it too, and that is when aliases help most. Not built. |
| The node's requests a second | A full window keeps that rate low, so aliases would be granted and then withdrawn. Not built. |
| **Chosen:** the node's records a second from producers that can use aliases | It bounds the requests that aliases can cause, and does not change with them. |

The default is 4 again, and a node shows aliases only while it gets at most 15,000 such records a second. One sample of 250 ms above that counts for 5 s.
The limit lies between the two measured rates on this tunnelled network, and a real network card probably allows more. Producers of large batches reach it early, and keep one ID as before.
A producer that has aliases keeps them until its next metadata refresh, at most 5 minutes after the load rises. Making it refresh at once was not built.

Transactional producers get no aliases. The refusal that makes a client refresh its metadata can hit a batch during `abort_transaction`, which then [blocks](transaction-delays.md#the-block-of-abort_transaction).
That happened to one of three producers within 25 s on a healthy cluster, at about 30 aborts a second each, and to none without aliases.
