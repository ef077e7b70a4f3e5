# Leaders and rebuilds during failures

All figures here come from the planner's model or the simulator.

## An uneven election

Release 0.1 returned a leadership only to a shard's first voter, and balanced nothing while a node was down. Whoever won the
elections kept them, which [could overload a survivor for good](../measurements/cluster-scale.md#the-return-of-a-zone).

A leader now yields to any in-sync voter that ranks above it. The initial placement spreads the second ranks evenly, so this
needs no controller. After moves the second ranks can be uneven, so the planner also counts each shard for its first running
voter, and reorders the running voters when a survivor has 1.2 times the mean. With nine nodes and all successors in one zone,
the busiest survivor leads at least 16 shards before that and at most 14 after it; the mean is 12. The threshold keeps a rolling
restart from causing further transfers. A voter that is down keeps its rank.

## Rebuilds at real size

- 24 replicas of 275 GB fill 82.5% of 8 TB, and one more is 86%, above the only limit of 85%. A lost node's 24 replicas go to
  the 19 others of its zone, so some need two: 89.4%. Required moves may now fill 93%, and balancing still stops at 85%.
- A node that returned during its rebuild lost all 24 replicas, and balancing then refilled it.

| Option for cancelling | Result |
| --- | --- |
| Remember which nodes were lost | Not measured. A new controller leader forgets it, and it does not cover `cluster resume`. |
| Cancel any move whose reversal lowers the balancing potential | Chosen. A balancing move gains more than a margin, so the two rules cannot alternate. All 24 moves are cancelled. |

A move is cancelled only if the old replica holds at least half of the shard, and as much as the new one. A node that returns
erased would copy 6.5 TB alone, where the rebuild uses 19 nodes.

## One move evicted other shards' records

Entries that a catching-up follower needs could take 1.5 times the write cache, but other shards were evicted first as soon as
the total passed the cache's size. So one long copy emptied every other shard's cache. Those entries now count only against
the larger limit.

## A node that is paused for 400 of every 500 ms

The first guess was that the controller's sample, one round trip every 2 s, keeps falling between the pauses. Each node now also
measures how late its own timers fire. That alone changed nothing in the simulator. The trace showed the real cause: the
paused node lost the controller's leadership every 5 s and got it back as the preferred leader, and each new leader starts
its 8 samples anew. The planner now makes the controller's present leader its preferred one. The node then leads nothing after
30 s. The timer measurement stays for a controller leader whose pauses cause no election; its gain was not measured by itself.
