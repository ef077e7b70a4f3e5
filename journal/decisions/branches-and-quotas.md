# Branches, quotas and the audit log

None of the rejected options below was measured.

## Names

A branch's fork is an ordinary fork whose stored name is `BRANCH:TOPIC`. No client can create a name with a colon,
so nothing collides, and pins, collection, diff and promotion work unchanged. The alternative, a table of aliases
in each branch, needs its own cache and invalidation on every node.

The name alone is not enough. A branch can be dropped and created again while an old connection is open, and the
connection is closed only by a poll. So authorization compares the branch ID in the fork's descriptor.

A private topic is a fork that inherits nothing, under a root ID that no topic has. That is the state of any fork
whose topic was deleted, so the shards needed no change.

## Starting from production's offsets

| Option | Against |
| --- | --- |
| Read production's offsets at the group's first fetch | Production has moved on by then, so the cap gives the fork point, and the records that were unprocessed at creation are skipped. |
| Commit copies to the groups' shards | Up to one entry for each group, not atomic with the branch, and a failure leaves a branch with some of its offsets. |
| Store them in the branch's catalog entry (chosen) | Up to 1 MiB of catalog memory for a branch, and one more controller read for each OffsetFetch. |

The cap is applied on read, because a fork point by timestamp is resolved only on first use.

## Counting tails

Only the shards know a fork's tails, and they do not know its owner. Scanning them would cost the replication thread
a pass over millions of logs. Instead the leader that accepts an append adds it to a per-second report to the catalog.
The owners that are over quota ride on the controller read that every fork request already makes.

The first version inferred a new tail from a base offset equal to the fork point. Continuous forks broke that, so the
shard now says whether an append created the log.

## Replay bandwidth

The first version charged the size of the read plan before the read. A test measured 1.02 MiB/s under a quota of 1:
a plan only estimates sealed bytes. A read now waits until earlier debt is paid, and is charged what it returned.

## The audit log

Log lines on the controller's leader are lost or repeated around a failover, and are spread over machines. A topic
would need a second commit in another Raft group. An event inside the command is exactly once and costs no round
trip; its price is catalog memory, so the log is bounded, and is exported by sequence number. Fork events have their
own bound, or an agent could push the creation of an administrator out of the log in seconds.
