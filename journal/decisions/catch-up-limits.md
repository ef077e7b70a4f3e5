# Whether catch-up needs a congestion controller

A drain raised p99 by 1.5 to 3.5 times, and a restarted node once lagged for over 30 s at 150 MB/s. The suspect was
[the controller](../../docs/operations/membership.md#catching-up): it had [shown no gain](../measurements/cluster-scale.md#the-return-of-a-zone), and a tunnelled network's round
trips often pass its threshold without any catch-up. The plan was to delete it. `d39324a` has the alternatives, and `11d6ea9` removes them.

The machines are two clusters of six with 6 vCPUs in three zones, with `memory_limit_mb=6000`. Each had four generators of 4 vCPUs, about 70% busy.
Other tenants took up to 16% of a machine's CPU. Designs ran in turn on each cluster, and no run had a production error.

```sh
forklog bench --profile node --agents 0 --history-mb 0 --partitions 192 --partitions-per-group 24 --producers 12 \
    --zipf-exponent 0.7 --retention-ms 45000 --ingest-mb-s RATE --worker-count 4 ...
```

## A restart

One node is killed for 10 s at 150 MB/s. Its own start-up takes up to about 8 s of the time until it is in sync.

| Messages in flight to a follower that lags | In sync, s after the restart | Worst p99 of 5 s, ms |
| --- | --- | --- |
| The controller | 28, 17, 11 | 144, 109, 98 |
| Always 8, paired with those | 15, 13, 10 | 82, 59, 53 |
| Always 2; always 1 | 17; 19, 20 | 108; 113, 60 |
| The controller, later | 7, 9, 11 | 61, 88, 135 |
| The controller with at least 2 for one follower on each peer, paired with those | 9, 10, 10 | 56, 120, 66 |

The run of 28 s had the most stolen CPU, and a p99 of 54 to 89 ms before the kill. After 35 s of downtime, with snapshots, the
controller took 26 s and a window of 2 took 23 s. A zone's return at 110 MB/s took 15 s, against 11 and 13 s with windows of 2 and 8. Those are single runs.

## Full links

That favoured deletion, but [the model of a zone's return](../measurements/earlier-scale.md#a-zones-return-on-full-links) did not. It ran with `memory_limit_mb=1024`
on a host with a load average of 50 to 145. Two further runs, whose clusters gave no metrics, are left out.

| Design | Slowest delivery, s | In sync, s | Leaderships gained, of 96 that are needed |
| --- | --- | --- | --- |
| The controller | 3.1, 9.2, 5.1, 3.2, 6.5 | 20, 33, 34, 21, 16 | 96 in four runs, and 100 |
| With the minimum of 2 | 6.1, 5.5, 6.1, 5.8, 3.9 | 24, 21, 21, 31, 21 | 96 to 100 |
| Always 8 | 7.9, 11.7, 10.5, 8.3, 6.3 | 24, 28, 33, 23, 31 | 97 to 112 |
| Always 2; always 1 | 7.0; 15.1 | 33; 36 | 96; 116 |
| Preferred leaders, then one follower at a time, with 8 | 10.7, 9.9 | 35, 34 | 100, 102 |
| The same with 2 | 6.9, 5.0 | 24, 30 | 103, 99 |

The controller stays: it costs some seconds of redundancy where links have room, and saves some seconds of delivery where they have none. The minimum
showed no gain. The last row is much simpler and may be as good, but it was not run on machines, and it cannot catch up with a shard that appends over 512 KiB in a round trip.

## A drain

The load is 110 MB/s. A figure is the worst p99 of 5 s during the drain, over the median of the 35 s before it. Those 35 s alone reach 1.02 to 1.66.

| Design | Ratio | Duration, s |
| --- | --- | --- |
| The controller | 4.2, 1.2, 1.5, 1.4, 1.2, 1.9, 2.0 | 32 to 56 |
| Always 8, paired with its second to fourth run | 1.4, 1.4, 1.4 | 29 to 32 |
| The minimum of 2, paired with its last three | 1.2, 1.4, 2.3 | 35 to 38 |
| Always 1 for a learner | 1.3, 1.1 | 38 |
| A learner gets entries 16 MiB/s faster than its shard appends | 2.0, 1.8, 1.8 | 40 |
| The same at 4 and 6 MiB/s, with `move_rate_mb=24` | 1.3, 1.6 | Over 74 |

**The goal of 1.5 is met in four of seven runs.** The earlier guess, that the copies cause most of the rise, is only partly right. With two nodes in a
zone, all 24 replicas go to one, which then writes all 110 MB/s twice. In the three late runs above 1.5, its mean WAL sync rose from
0.7-1.1 ms to 5-7 ms, and stayed at 2.4 ms or more after the copies; that of a node in another zone did not change. p99 after those drains was still 1.3 to 1.55 times the former.
So a slower copy removes only a part, and takes over twice as long. A window of 1 has two runs only, and the limit of the previous section. Not measured:
a cluster with more nodes in a zone, and moving leaderships off the destination.
