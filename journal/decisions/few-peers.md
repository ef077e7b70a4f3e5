# Few Raft peers

**Problem.** One of 60 nodes had 23 to 27 Raft peers, so few of its messages could share a frame.

`eeeefdfe` has the alternatives behind `EXP_PEERS`, and
`fcb10c88` removes them. All figures precede paced rounds and the connection thread.

## How many

`forklog bench node-load --nodes 60 --warmup-s 2 --phase-s 6` on 32 cores, in three alternating rounds. In the first, the hypervisor took up to 10 cores.

| Peers | 25,000 records a second: p50, ms | p99 | 10,000: p50 | p99 | Survivors' leaderships at a failure, computed |
| --- | --- | --- | --- | --- | --- |
| 23 | 65, 17, 11 | 336, 66, 52 | 14, 3.8, 3.7 | 55, 11, 7.9 | +12% |
| 10 | 39, 5.3, 6.1 | 151, 16, 28 | 3.7, 2.2, 2.4 | 17, 6.2, 5.9 | +12% |
| 4 | 10, 3.3, 3.8 | 25, 18, 21 | 2.1, 1.7, 1.8 | 8.7, 4.5, 6.2 | +25% |
| 2 | 4.3, 3.1, 2.7 | 17, 23, 10 | 1.8, 1.6, 1.7 | 4.4, 3.8, 4.5 | +50% |

CPU for each record did not fall: the replication thread is always busy, and batches less when it waits less. With `freight` on 60 nodes without agents,
four peers alone lowered p50 from 9.1, 9.3, 8.8 to 5.8, 5.9, 6.0 ms, and the servers' cores from 18.8, 18.6, 18.9 to 14.6, 14.4, 15.0.

Four were chosen: two gain little more, and double the survivors' extra load. The price is the rebuild, whose sources are the peers. At the default
`move_rate_mb` it takes 7 to 9 hours at full scale instead of 70 minutes. That is computed: local runs timed out on a busy host. The product of that time
and the nodes whose failure would stop a shard is about unchanged.

## Reaching and keeping it

| Option | Assessment |
| --- | --- |
| Fixed cells of six nodes | One node more or less dissolves a cell, and leaderships cannot leave it. Not measured. |
| Arcs on a ring, computed from the node list | A join shifts every arc, and it ignores rates and disks. It is only the first placement. |
| A cost for excess peers in the balancer's potential | Chosen. Moves still end, and a move may give a shard all voters of another. |

In the planner's model (60 nodes, three racks, one seed), with mean and highest peer counts:

| Cost | From 27 peers: peers; replicas copied | After a rebuild: peers; copies | Replicas of a node after two joins |
| --- | --- | --- | --- |
| 0.05, chosen | 5.0, 9; 945 | 4.5, 9; 57 | 19 to 29 |
| 0.1 | 4.8, 8; 909 | 4.1, 6; 115 | 17 to 27 |
| 0.2 | 4.2, 6; 1,165 | 4.1, 6; 120 | 9 to 26 |

With the balancer's full margin on these moves, skewed loads stopped at 8.8 peers. Evaluating every move took 1.3 s a plan, and a linear bound cut that to
15 to 180 ms. Larger clusters were not measured.

After a node's loss, chains of transfers leave the survivors with 8 or 9 leaderships, and after a zone's with 12 each.
