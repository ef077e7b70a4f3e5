# Placing replicas and leaders

**Problem.** Replicas must leave dead and draining nodes, span racks, and follow the load. A full-scale replica is
hundreds of gigabytes, so a move that is later undone costs hours of repair traffic.

The planner is a pure function of the topology and one observation. It counts a replica at its target, not where it
is, so a move in progress is never planned twice.

## Balancing without oscillation

| Option | Assessment |
| --- | --- |
| One balancer for each measure, with thresholds | They undo each other when a node is high in one measure and low in another. Not measured. |
| One weighted score for each node | A full disk can hide behind a low rate. Not measured. |
| Lower the sum of squares over all nodes and measures, by more than a margin | Chosen. The sum is a potential, so moves end, and a move's reverse needs a change of load above the margin. |

Every replica keeps its shard's moving average, and the controller polls them. Averages on the controller would
restart with each of its elections. In gossip they would cost the square of the node count.

For the first `load_window_ms` after a start, the rates are too short to justify a move. Balancing by counts alone
in that time would undo the earlier moves by load after each restart of the cluster. So a move must then lower both
the whole potential and that of the counts.

In the model of the planner's property tests (seed 1, three racks, shard rates from 1 to 33 MB/s, test profile):

| Nodes | Busiest node over the mean, before and after: rate; disk; led rate | Replicas moved | One plan: balanced; skewed; a zone lost |
| --- | --- | --- | --- |
| 60 | 1.64 to 1.20; 1.65 to 1.19; 1.80 to 1.48 | 31 of 1,440 | 4 ms; 6 ms; 7 ms |
| 200 | 1.85 to 1.17; 2.03 to 1.27; 2.90 to 1.63 | 155 of 4,800 | 27 ms; 44 ms; 81 ms |

Leaders stay less even, because one hot shard is a large part of a node's eight. A plan takes time in proportion to
nodes times shards, and runs every 2 s and after each change of the map.

## Rebuilding

| Option for a lost zone | Assessment |
| --- | --- |
| Rebuild anywhere | With three zones, every shard gets two replicas in one zone, and disks grow by half. After the zone returns, the loss of another stops half of the shards until all has moved back. |
| Stop when more than a share of the nodes is down | No share fits both 5 and 60 nodes, and it also stops rebuilds that help. |
| Never lower a group's number of racks, and never fill a disk past 85% | Chosen. |

The timeout counts from the controller leader's election, so time without a quorum declares no node lost.

Only learners are paced. A voter that lags must outrun the appends of all of its node's shards, which on three nodes
is the whole ingest. A fixed pace would also never finish the move of a shard that grows faster than it, so the pace
doubles with each further snapshot.

## New shards

A shard takes partitions only after it has had a leader. Its first replicas cannot tell a new group from one that they
have forgotten, so they need all three to answer, and a topic on it would otherwise be down with any one of them.
Restarting an unformed shard on other nodes automatically was rejected: the controller cannot know that it has not
formed behind a partition.

## Slow nodes

The controller compares each node with the median, because a fixed limit would flag all nodes of a busy cluster. A
leader cannot judge this alone, since slow followers and its own slowness look alike. A node can be slow because of
its leaderships, and then recovers as soon as it loses them; hence the penalty that doubles.
