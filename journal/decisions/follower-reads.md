# Reading from followers

The user's busiest key gives one partition 68 MB/s. With two followers and four consumers, its leader sends 408 MB/s, and a stream between
the test machines carries about 220. Consumers in other zones also pay for each byte that they read from the leader.

## Freshness

A follower has only committed records, but its high watermark is a negative answer, and must not be stale.

| Option | Result |
| --- | --- |
| Answer from the follower's state, as Kafka does | A reader that stops at the high watermark misses acknowledged records. |
| A lease for each follower | The leader could acknowledge only after all lease holders have applied an append, so one slow node would delay every commit. Not measured. |
| **Chosen:** Raft's read index, once for each request | One round trip, which concurrent fetches share. It is taken before the long poll, so a record that arrives during the poll waits for nothing. |

Leaders send a new commit index only with their next message, which on an idle shard is a heartbeat. They now send it at once while a follower has readers.

A follower's watchers vanish with its state when it installs a snapshot. Each confirmation therefore returns the identity of the state, and a session that sees another one reads again.

## Who may read a follower

Serving every fetch would keep a client with old metadata on a former leader for minutes. A follower serves only a client of its own rack, or one that has the
current leader epoch, and so came by a redirect. A leader redirects a partition of a session once in 2 minutes, so a client that ignores the redirect, or cannot reach the follower, is still served.

## Checks

Half of the simulator's tail readers of topics use any node. That alone missed a planted bug, a follower that confirms only once, in four seeds: a reader at the
acknowledged end is out of range on a follower that lags, and is refused. The probers now also read from 20 records before that end.
