# Partition ranges on few leaders

**Problem.** A consumer of 20 consecutive partitions had 20 leaders, and so one response for nearly each record.

`EXP_BLOCKS` selects the variants, in `eeeefdfe`. `freight` without agents on 32 cores, with 12 nodes,
400 partitions, 32 producers and 30 MB/s, in three alternating rounds of 7 s:

| Variant | p50, ms | p99 | Servers' cores | Generator's cores |
| --- | --- | --- | --- | --- |
| Round the shards | 3.0, 2.8, 2.9 | 11, 6.3, 8.5 | 11.9, 12.0, 12.0 | 6.4, 6.3, 6.3 |
| A block in each shard | 2.9, 2.7, 2.9 | 47, 6.5, 7.0 | 11.6, 11.7, 11.8 | 6.1, 6.0, 6.1 |
| Also consecutive blocks on one leader, chosen | 2.7, 2.5, 2.9 | 7.1, 4.9, 6.2 | 11.2, 11.0, 11.4 | 5.6, 5.5, 5.7 |

On 60 nodes at 15 MB/s it changed neither p50 nor the servers' CPU, and p99 varied from 12 to 147 ms with it and from 22 to 143 without.

The order of the shards is a stride, chosen at the topic's creation. A stored order would also fit a grown cluster, but every fork's descriptor would
copy it or depend on the map for it. That was not built. Existing topics keep their placement, since putting their consecutive shards on one leader would
also put each small topic there.

An earlier experiment saw consumers fall behind at about 15 MB/s on one connection between machines. That was not repeated with this placement, since the
test host has no `netem`.

## Even and odd partitions

A stock consumer with one leader [cannot learn that it is silent](client-failover.md#consumers-of-one-node). So the even partitions now fill the blocks of one half of the shards, and the odd ones those of the other half.
A range of 20 has two to four leaders instead of one or two. What that costs of the gain above was not measured by itself.

Consecutive blocks on different leaders would not do: with 2,000 partitions a block has 21 of them on 12 nodes. The two halves' leaders are half of the nodes apart, which is the same rack
for 6, 12 or 60 nodes in three racks. So the second half is rotated by up to three leaders, and a silent zone also leaves each range a live leader. After failures or growth, two neighbours can share one.
