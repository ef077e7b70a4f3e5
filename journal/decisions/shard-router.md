# A router in front of the Raft host

## Problem

One task drives all shard replicas of a node, so replication uses one core. Three crates called its `Host` directly. A fetch, a
replay node's sync, the poll for production activity and forced recovery each used several shards in one closure, and would
have taken the shards of a second host for missing ones.

## Options

These were reasoned about, not measured.

| Question | Options | Choice |
| --- | --- | --- |
| What does `ShardRouter` offer for one shard? | A copy of each method of `Host`; or the host | The host. Membership already has functions that take a shard's or the controller's host. |
| How does a fetch read from several hosts? | In parallel; or one after another | One after another, starting with the host of the first partition. The reads share the response's byte budget. With one host, the grouping allocates nothing. |
| Is the number of hosts a setting? | Yes; or a constant | A constant of 1, until the items below are done. The methods that depend on it match an array of one element, so they fail to compile with another value. |

## A trial with two hosts

A build that changed only `router.rs` gave a cluster of one storage node two hosts, which then need no links. It passed 104 of the
106 tests of Fetch, Produce, forks and continuous forks. The other two look for a second storage node. The trial covered no
replication, and was not kept.

## What several hosts still need

In `shards/src/router.rs`:

| Method | Change |
| --- | --- |
| `open` | A directory, a WAL and a part of the write cache for each host. A replica's checkpoint and WAL records are in its host's directory, so the assignment must be stored, and existing replicas stay with the first host until they move. |
| `accept_link` | A link carries the messages of all shards to one host. Either its handshake names the host, behind a feature gate and with the same assignment on all nodes, or the receiver divides each frame by shard. |
| `get_status` | One merged table, rebuilt when a host's table changes. |
| `get_incarnation` | Each host has its own disk identity, but the ownership of the object store's prefix is checked against one incarnation. Peers compare WAL positions by link, and a rollback that one host detects concerns all. |

Outside it:

| Part | Change |
| --- | --- |
| `env`: `Pool::Replication` | It has one thread. Each host needs its own. |
| `storage`: `SyncMonitor` | It has one start time, so it cannot follow the overlapping syncs of two WALs. |
| `replication`: `CatchUpLimits` | Each host would limit catch-up as if it had the network alone. |
| `replication`: the memory budget | `is_backlogged` and the checkpoint intervals use the host's own budget, so a busy host cannot use an idle one's. |
| `backup`, restores and the format archives | They know one `shards` directory. |
| The order of a fetch's partitions | A later partition on the first host can use the byte budget before an earlier one on another host. The deferred partition is read first by the next fetch. Each host also adds a round trip to the fetch. |

Group commits get smaller with each host, which must be measured before choosing their number.
