# The baseline

Commit `97618b1`, the baseline, is the first that ran the main job end to end: replication, stock
Kafka clients, forks, the command line and the benchmark. Later versions are measured against it.

```sh
forklog bench --profile freight --phase-s 20
```

Six nodes and the generator shared a virtual machine with 32 AMD EPYC vCPUs and one disk, which ran
nothing else. The load was 15 MB/s over 2,000 partitions to 400 groups, while 3,000 agents replayed
10.8 GB of cold history. Runs 1 to 3 and 4 to 6 used two such machines. These are all of its runs.
Times are in milliseconds, and figures are with agents unless marked "control".

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Delivery p50 | 2.9 | 3.0 | 3.1 | 3.0 | 2.8 | 3.0 |
| Delivery p99 | 46.9 | 26.7 | 35.2 | 51.5 | 30.9 | 24.1 |
| Delivery p99.9 | 84.6 | 52.1 | 60.2 | 92.0 | 55.5 | 58.5 |
| p99 of the worst 5 s | 69.6 | 31.0 | 43.6 | 71.4 | 41.9 | 31.1 |
| Control p50 | 2.4 | 2.3 | 2.5 | 2.3 | 2.2 | 2.4 |
| Control p99 | 14.0 | 9.1 | 103.6 | 15.3 | 19.4 | 19.9 |
| Control p99.9 | 49.3 | 26.7 | 250.2 | 32.3 | 62.6 | 44.0 |
| Scheduling delay p99 | 0.38 | 0.34 | 1.21 | 0.29 | 0.27 | 0.28 |
| Replay, MB/s | 451 | 439 | 422 | 464 | 448 | 444 |
| Fork of one partition, p50 | 3.3 | 3.7 | 3.8 | 3.6 | 3.4 | 3.8 |
| Fork of one partition, p99 | 21.3 | 15.8 | 16.9 | 21.7 | 15.9 | 17.4 |
| Fork of 2,000 partitions, p99 | 27.6 | 45.8 | 24.8 | 34.1 | 29.7 | 18.9 |
| Creation to first record, p99 | 91 | 132 | 303 | 141 | 290 | 143 |
| Agent task p50 | 1,030 | 1,775 | 2,228 | 1,000 | 1,391 | 1,381 |
| Server cores | 7.4 | 7.3 | 7.2 | 7.4 | 7.2 | 7.4 |
| Server peak memory, MB | 4,510 | 4,408 | 4,388 | 4,518 | 4,497 | 4,595 |

Every run completed 166 of 166 tasks and checked 15.8 million records, with no failed check and no
production error. Every run missed the goal of 10 ms. The acknowledgement's p99 is close to the
delivery's, so the tail is in the append path.

## Later commits on the same benchmark

| Commit | Alternating with runs | p99 with agents | Control p99 | Server cores |
| --- | --- | --- | --- | --- |
| `67fbfc4` | 1 to 3 | 23.2, 21.6, 15.3 | 18.3, 16.6, 9.8 | 7.1 to 7.3 |
| `a9eec32` | 4 to 6 | 22.0, 47.3, 16.3 | 15.8, 12.1, 15.2 | 8.3 to 8.4 |

The changes between these two commits cost a core, and show no gain in p99 here.
[Performance](earlier-performance.md) has the baseline's figures for the other profiles.

## What release 0.1 has not won back

Against the baseline, `feddc2b` uses 1.3 cores more in `freight`, and one reader of cached history gets about 700 instead of 1,250 MB/s.
The profile of the former is flat. These runs looked for the cause of the latter, on a machine that had other load:

| Run | MB/s |
| --- | --- |
| Baseline; `c091b29` | 1,127; 785 |
| `c091b29` without response slices and without the limit on unsent bytes | 813 |
| `c091b29` without jemalloc's return of pages | 770 |
| The baseline's benchmark, and that of `c091b29`, on one other cluster of the baseline | 675; 871 |

So the client, the slices and the allocator are not the cause, and the baseline itself varies as much between clusters. Every fetch waits for a
controller round, which is shorter if the partition's leader also leads the controller. That may be the difference, and was not measured.
