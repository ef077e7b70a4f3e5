# How long faults may delay a fork's expiry

## Problem

The [lease clock](fork-leases.md) waited for every member's report of its uses, without a limit, and each crash renewed all forks.
So one dead replay node, or one node that crashed once in each lease, kept every abandoned fork and its pins. At 500 forks a minute
that fills the pin budget, and then refuses all new forks. An earlier timeout of 75 s had been
[removed](../bugs/forks/fork-expires-behind-isolated-node.md), because a fork expired under a client that reached only a cut-off node.

No rule satisfies both. The controller gets the same messages from a dead node as from a cut-off one whose clients keep trying.
So the promise needs a bound, and `rebuild_timeout_ms` already says when a node counts as dead.

## Rule

- The clock still stalls while a member is silent, so clients keep their remaining lease for after a short outage.
- The catalog also counts the stalled time, and each lease stores that count at its start. A lease ends on the clock, or once it is
  `rebuild_timeout_ms` overdue on the clock plus the stalls, whichever is first.
- A member that has been silent for that long stalls the clock no more, so later forks expire on time.
- Neither count advances unless every shard's leader and every serving replay node reports. A node that leads but cannot report,
  for example because its fork threads starve, has clients that can go nowhere else.
- A crash restarts a lease and marks it, and a marked lease is not restarted again. The next use always renews it, which clears the mark.

## Options

Only the last was built. The others were reasoned about, not measured.

| Option | Assessment |
| --- | --- |
| Only a timer for each node on the controller's leader | Each new leader starts it again, and so does each report of a node in a crash loop. Kubernetes restarts such a node every 5 minutes at most, so leases would run for about a second in each 5 minutes. |
| Never stall, and expire up to the clock minus the timeout | It needs no new state. But an overdue fork expires within a second of the node's return, before a client in TCP backoff has sent again. |
| One budget of stalled time for the cluster | One dead node uses it up, and leaves none for the next short outage. |
| Sync each failed use on the node | A sync before each error, and replay nodes may lose their disks. |
| A bound for each lease | Chosen. It holds for any sequence of failures and leaders. |

## Cost

A second index entry and 16 more bytes for each lease. The controller commits its four ticks a second during stalls too. While a node
is dead and not removed, each new leader of the controller stalls the clock for `rebuild_timeout_ms` again, within the same bound.

A cluster whose replay nodes are all down still expires nothing. Its agents get no leader from Metadata, so they send no request that
would show which forks they use.
