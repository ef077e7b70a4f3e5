# When a fork may expire

## Problem

A use renewed a lease only by a call to the controller, while the controller's clock ran regardless. With the link between
a shard's leader and the controller's leader cut, a fork with a 30 s lease expired under a producer and a consumer that
were retrying. Reading each path to the resolver gave more uses that renewed nothing:

- a query whose request had given up, which takes 25 ms on a connection that also carries production traffic;
- a fetch, promotion or throttled append that lasts longer than the lease;
- a request that waits for admission before it is decoded;
- the heartbeat of a classic group member that fetches nothing. That of the consumer protocol did renew;
- any use of an old fork while the pin budget was exhausted ([disk-protection.md](disk-protection.md)).

## Rule

A lease ends only within the time for which every node has reported its uses.

A node keeps each use that the controller has not answered, or that lasts over 1 s, and sends them twice a second. A report
repeats the lease clock's time from the previous response, so it says "you now know all my uses before this time", however
long it was delayed. The entry that advances the clock carries the minimum over the members, and expires nothing beyond it.
The clock stops 2 s past that minimum, so that clients keep their remaining lease for after an outage. The reports come from
the fork threads: if production starves those, unread requests hold the clock too.

A dead node cannot be told from one that is cut off from everything, so the clock waits until each silent member returns or is
removed. A timeout of 75 s [lost forks that were in use](../bugs/forks/fork-expires-behind-isolated-node.md).

The cost: expiry is about 1 s later, no fork expires while a member is down, and each node sends two more requests a second.

## Options that were rejected

None was built or measured.

| Option | Why not |
| --- | --- |
| Only relay controller calls through a third node | It covers one cut link, but neither isolation nor throttling. |
| Stop the clock while gossip misses a node | Gossip runs on other threads and connections than the resolver. A use in the last seconds of a lease is also lost before the absence is noticed. |
| Ask every node before each expiry | 500 forks a minute on 60 nodes can take 500 requests a second, against 120 for the reports. |
| Report every use, not only unanswered ones | The controller would look up each active fork twice a second for each node that serves it. |
| Stop the clock while any request waits undecoded | One agent could stop all expiry. Such a request counts for its principal's own forks instead. |
