# Earlier figures of continuous forks

This text was in the manual before release 0.4, and its goals are those of that time. [Performance](../../docs/performance.md) has the current figures.

## Measurements

These are from one 8-core virtual machine that ran 3 nodes and the load generator, with a fifth of the
`freight` ingest. [Performance](earlier-performance.md) has the figures at the full load. Each row is one run with three
alternating pairs of 8 s phases, and none had a failed check or a production error.
The promotions do not include the [search of other partitions](../../docs/guide/continuous-forks.md#different-partitioners), whose cost is not measured.

```sh
forklog bench --profile freight --nodes 3 --ingest-mb-s 3 --fan-out 1 --history-mb 100 --replay-mb 1 \
    --set memory_limit_mb=1024 --warmup-s 3 --control-s 8 --phase-s 8 --repeats 3 --alternate true FLAGS
```

| Load, on 2,000 partitions | Production p99 without, ms | With, ms | Server cores without | With |
| --- | --- | --- | --- | --- |
| 1,000 idle continuous forks | 4.5 to 4.9 | 3.9 to 4.4 | 2.2 | 2.0 to 2.1 |
| 10,000 idle continuous forks | 3.3 to 3.4 | 3.4 to 3.8 | 1.5 to 1.7 | 1.5 to 2.0 |
| 1,000 that are each read on one partition and written once a second | 4.5 to 5.5 | 5.6 to 6.3 | 2.1 to 2.2 | 3.9 |
| A promotion of 3,000 records every 2 s (a `dev` build) | 5.0 to 7.4 | 6.0 to 7.5 | 2.4 to 2.5 | 2.4 to 2.6 |

| Row | `FLAGS` |
| --- | --- |
| 1 | `--behavior continuous-idle --agents 10 --idle-forks 1000 --forks-per-minute 6000 --ramp-s 6 --drain-s 4` |
| 2 | `--behavior continuous-idle --agents 20 --idle-forks 10000 --forks-per-minute 6000 --ramp-s 35 --drain-s 10` |
| 3 | `--behavior continuous-read --agents 1000 --forks-per-minute 20000 --ramp-s 10 --drain-s 4` |
| 4 | `--behavior promotion --agents 30 --forks-per-minute 30 --ramp-s 1 --drain-s 3` |

- The 1,000 idle forks took at most 2.3 MB on a controller voter, and the 10,000 took 23 MB
  (`forklog_memory_bytes{component="catalog"}`). An unwritten fork has no state in a shard.
- A production record reached the readers of the 1,000 forks in 5.3 ms at p50, and 15 to 19 ms at p99.
- A promotion took 150 to 220 ms at p50, and at most 400 ms. Production p99.9 was 9 to 27 ms, against 7 to 10.
