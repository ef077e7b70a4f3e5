# Abandoned member IDs

## Problem

After a coordinator's node was paused for about one session timeout, classic groups got no records for another one.

The first guess was the IDs that `MEMBER_ID_REQUIRED` hands out. With 18 idle librdkafka groups and nine pause lengths, the slowest
group of `04265a5` was assigned 8.5 s after the node resumed, so that was not it. With records flowing and a session timeout of 20 s,
19 of the 29 affected groups took 23 s, over pauses of 18 to 20.4 s. The clients' logs showed why:

1. librdkafka gives up its member ID when its own session timer ends.
2. It retries its pending commits at the new coordinator, under that ID. Each commit renewed the session.
3. It joins under a new ID, and the rebalance waits for the old one.
4. Leadership returns to the resumed node, which restores the stored generation and starts every session again.

The resumed node also answered queued requests with `UNKNOWN_MEMBER_ID` and new member IDs before it noticed that it was deposed.

## Options

| Option | Verdict |
| --- | --- |
| Replace a silent member by a new one with the same client ID and host | Not built. Two consumers on one host share both by default, and one would lose partitions that it still reads. |
| A short timeout for restored members, or for SyncGroup | Not built. The client chooses its heartbeat interval, and the time between its polls. |
| A commit does not renew a restored member, and a new join on its connection removes it | Chosen. |
| A new command that stores a rebalance in progress | Not needed. The previous generation is written again, with only the remaining session time of each absent member. Release 0.1 reads that correctly too. |
| A quorum round before each answer that changes a member ID | Chosen. A first join costs one more round. |

An unused ID from `MEMBER_ID_REQUIRED` now also delays a rebalance by 1 s instead of a session timeout.

## Result

In one run with a pause of 18 s, the five affected groups were assigned 0.3 to 6.4 s after the node resumed; before, all six took 23.5 s.
Once clients were also told of a silent node, none of the five pause lengths caused a rebalance.
