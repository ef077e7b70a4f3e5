# Routing to replay nodes

The options here were reasoned, not measured, unless they have a figure.

## Where the set lives

About 25 places iterate over the topology's members or the view's live nodes: majorities, placement, the clock, relays, memory and disk flags,
the wait for a new map, the protocol version.

| Option | Result |
| --- | --- |
| A `role` in each topology entry and each report | Every one of those places needs a filter, and a forgotten one lets a replay node block production. Both encodings are also those of release 0.1. |
| A separate set, and no reports (chosen) | All of them stay right unchanged. The four that must include replay nodes name them: the lease clock, lost positions, the console's traffic, and the wait after a change of a user. |

The map's encoding has the set only from protocol version 4, which precedes it in the same value. So no length or end-of-input test is needed.

Heartbeats go from the replay node to the controller, not the other way. That is the direction that serving needs, and it already has relays.
They are production-class calls, since a node under overload must not be taken for dead.

## Leader epochs

Clients ignore metadata whose epoch is below one that they have seen, so every change of routes must raise it.

| Option | Result |
| --- | --- |
| Add the set's version for everyone | Each failure of a replay node makes every production consumer validate its position, and fences those of reused names. |
| Add it only for the replay nodes' clients | When the last node is removed, a client that is no agent returns to lower epochs, and ignores all later leaders. |
| Storage nodes add the version at which clients last returned to them (chosen) | Epochs rise for every client across both moves. Production's change only at the removal of the last node. |

A client that is no agent, and has both roles in `bootstrap.servers`, can still see a lower epoch when it bootstraps again. The docs say not to mix them.

## Hot partitions

| Option | Result |
| --- | --- |
| Hash the fork's ID | Even load, but every node caches everything. |
| The fork's ID selects one of the partition's first two nodes | No state, but it halves the cache, doubles what storage nodes send, and two nodes cannot carry a partition that all agents read. |
| Count each partition's forks in the catalog | It does not know what is read. Nine of ten forks are idle, and a wide fork can read one partition. |
| Nodes report bytes, and the controller commits a node count for each hot partition (chosen) | One copy of everything else. It reacts after up to 3 s. |

Bytes alone would call a single fast reader hot, and move it to a cold cache for nothing. So a node count needs twice as many forks.

The leaders of 2,000 partitions take 25 µs with 3 nodes, and 175 to 227 µs with 50 (three medians of 201, optimized build). So there is no precomputed table.

## Leaving a silent node

The same signal as for storage nodes (`journal/decisions/client-failover.md`): the live nodes give each connection one NOT_LEADER_OR_FOLLOWER. Here it follows each
change of the serving nodes, so it also moves clients to a node that joined. A change of the hot partitions first gave it to every connection too, which was 300 to 480 errors a second
in `freight` with five deep partitions. Now only a connection that fetches a moved fork gets it. Replay nodes send no leader hints, since a hint replaces the refresh.

A replay node does not pass on the silent loss of a storage node, which changes nothing for its clients.

`benchmarks/measure_failover.py` with three librdkafka producers and consumers on their defaults; a development build on a busy 32-core machine. Each figure is the slowest delivery of one fault, in seconds.

| Failed node | Load average | Pause | Kill |
| --- | --- | --- | --- |
| Replay, found by the heartbeat timeout alone | 80 | 3.9; 3.6; 3.9 | 5.3 |
| Replay, with 0.3 s after a closed connection (chosen) | 45 | 1.3; 2.2; 1.2 | 1.2; 1.1; 1.1 |
| Storage, in a cluster without replay nodes | 50 | 2.1; 1.1; 1.1 | 1.1; 1.2; 1.2 |

A kill was first worse than a pause, probably because clients back off exponentially from a refused connection. The change does not touch pauses, so the
first two rows also show how much the load matters. A closed connection only shortens the timeout, since a running node reconnects or finds a relay.

## The stored map

A replay node first started from its stored map, as a storage node does. An independent check found two unauthorized answers:

- After the storage nodes were restored from a backup, the stored map had the higher version and won. A dropped user then read a new topic through a reused ID.
- A node without `admin_password_hash` joined an authenticated cluster, and served anonymous callers as administrators.

Both had one cause: the node served before any storage node had accepted it. It now starts without a map, which costs nothing, since it is useless without the storage nodes.
Heartbeats repeat both checks for a node that keeps running.

## Readiness after a quick restart

A node that restarted within 0.3 s fetched a map that still routed clients to its previous process, and reported itself ready. The controller then committed
that process's failure, and the node's return 100 ms later. A librdkafka consumer that started in between got `_UNKNOWN_PARTITION`, in 2 of 5 runs of one test.
A heartbeat now returns the version of a map that no pending command changes, and the node is ready only from that version (`8e83959`).
