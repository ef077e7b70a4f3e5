# Failures and growth in release 0.4

**Method.** `benchmarks/measure_faults.py` on one host with 32 cores: 12 nodes in three zones, data in tmpfs, 480 partitions, and 3 MB/s each from the built-in client and from librdkafka.
Each run alternated with one of release 0.3 (`--server-binary`), and one generator, built near `1f3a89e4`, served all. The first figure of a list is of `5a2ff650`, and the others of the final code, `d11c9168`.

```sh
measure_faults.py --clients builtin,librdkafka OPTIONS --partitions 480 --ingest-mb-s 3
#   --fault-s 14 --phase-s 25 slow-link     (or throttle, slow-disk)
#   --fault-s 9 --phase-s 60 zone,cut,none,silence
#   --fault-s 4 --phase-s 60 kill,rolling-restart,rebuild,drain
measure_faults.py --nodes 6 --phase-s 10 --fault-s 0 none --partitions 1 --partitions-per-group 1 --ingest-mb-s 200 --retention-ms 10000
measure_faults.py --fault-s 9 --phase-s 35 producer-churn-control,producer-churn --partitions 480 --ingest-mb-s 3
```

**Noise.** Builds and tests ran beside it, at a load average of 40 to 360, with a lower CPU priority. p99 before a fault was 3.6 to 7.9 ms, and about 3 in the one run that had 24 cores to itself, the second of a slow link.
So ratios near 1.5 are within the noise. The load is far below the peak that the goals name, and no link or disk limits it. No check of a record failed.
librdkafka reported up to 35 errors in a run, and 83 with release 0.3. They were not inspected; the benchmark counts a closed connection as one.

## The slowest delivery, s

The goal is 1.5 s. The built-in client meets it, and librdkafka **misses** it.

| Fault | Built-in | With 0.3 | librdkafka | With 0.3 |
| --- | --- | --- | --- | --- |
| A kill | 0.7, 0.7, 0.7 | 1.1, 1.1, 1.1 | 1.4, 1.6, 1.7 | 1.8, 2.0, 1.6 |
| A zone is killed | 0.7, 0.7, 0.8 | 1.1, 1.1, 1.1 | 1.4, 1.7, 1.7 | 2.1, 2.4, 2.4 |
| A node is cut off from its peers | 1.0, 1.1, 1.1 | 1.2, 1.4, 1.5 | 1.8, 2.1, 2.1 | 1.8, 1.8, 1.8 |
| A silent machine | 1.0, 1.0, 1.1 | 1.3, 1.3, 1.3 | 1.9, 2.2, 2.2 | 2.0, 2.0, 2.0 |

With librdkafka, the final code is 0.2 to 0.4 s slower than 0.3 after a cut or a silence. That was not traced. Its consumer's backoff after the error that starts its refresh, 0.5 s, is a candidate for the distance to the built-in client. Java was not measured.

## p99 of 5 s, ms

| Interval | Built-in | With 0.3 | librdkafka | With 0.3 | Goal |
| --- | --- | --- | --- | --- | --- |
| Before a slow link | 4.3, 3.0, 5.7 | 5.2, 5.4, 5.3 | 5.0, 2.8, 5.9 | 5.3, 5.7, 5.3 | |
| 20 ms on one node's link: the first 5 s | 58, 58, 54 | 52, 51, 51 | 59, 59, 56 | 52, 52, 52 | |
| The next 5 s | 5.3, 3.0, 4.4 | 49, 50, 50 | 5.7, 2.9, 5.5 | 52, 52, 53 | 1.5 times: met |
| A node is stopped for 30 of each 100 ms: before; the second 5 s (`5a2ff650` only) | 4.8; 4.1 | 4.7; 22 | 4.9; 4.8 | 4.7; 22 | Met in one run |
| Before a zone fails | 4.1, 5.0, 5.0 | 4.2, 5.2, 7.1 | 4.3, 5.2, 5.1 | 4.6, 5.3, 6.4 | |
| 5 s after it was killed | 6.0, 5.9, 5.6 | 3.9, 7.0, 6.7 | 5.5, 6.0, 5.9 | 4.3, 7.0, 6.8 | 2 times: met |
| It returns | 10.9, 7.3, 6.3 | 34, 50, 32 | 7.3, 6.5, 6.0 | 107, 92, 112 | |
| Before the next three | 4.1, 5.0, 4.3 | 4.8, 6.0, 4.7 | 4.1, 5.0, 5.1 | 4.7, 5.9, 4.7 | |
| The worst of a rolling restart of 13 s | 6.3, 7.5, 5.6 | 70, 77, 125 | 6.7, 6.9, 6.4 | 289, 264, 296 | 1.5 times: 1.3 to 1.6 |
| An erased node starts | 5.3, 5.1, 5.2 | 5.4, 6.5, 7.3 | 5.6, 5.5, 5.5 | 5.4, 7.4, 6.0 | 1.0 to 1.4 |
| A drain | 6.1, 6.0, 6.8 | 6.5, 5.8, 6.9 | 6.1, 6.9, 7.2 | 96, 89, 22 | 1.2 to 1.6 |

- The status named each slow node and its resource. Release 0.3 named none, and kept its leaderships.
- The erased node and the drain copy about 40 s of this load in 1 to 2 s, so they show the handovers and not a long copy. [On a disk](../../docs/operations/operations.md#restarts), an earlier build missed the goal.
- In one rolling restart a few records took 1.0 s, as [before](../decisions/handover.md#what-remains).
- **A slow disk gave no valid figure,** since other programs used that disk. At 50 writes a second, the status named the node, and it led nothing. With the built-in client, p99 went from 7.1 and 13 to 9.0, 8.0 and 7.9 in one run near `1f3a89e4`,
  and from 12 and 21 to 36, 8.6 and 30 in one of `5a2ff650`. With release 0.3 it went from 9.2 and 9.0 to 15, 12 and 12.

## One hot partition

At 200 MB/s with a fan-out of 4, on six nodes and with the built-in client, p99 was 17, 26 and 18 ms, and 31 in the worst 5 s. That meets the goal of 30 ms, but so does release 0.3: 16, 28 and 24, and 35 in the worst 5 s.
Its earlier 183 ms at 100 MB/s therefore came from something that these runs lack, such as the disk or that release's generator. They show no gain from follower reads. A disk and stock clients were not measured.

## Short-lived producer IDs

| Load | Refusals | p99 of 5 s, ms | Control |
| --- | --- | --- | --- |
| 5.1 million IDs, on an earlier build of this release; one run | None | 15 | 4.4 without that load, and none at equal load |
| 180,000 IDs in 9 s, on `5a2ff650`; one run | None | 5.7, 6.5 | 5.5, 5.3 with as many requests of one producer |
| The same on release 0.3 | None | 5.7, 6.0 | 5.1, 4.3 |

So the goal of no refusal is met. That of 1.25 times is met at 180,000 IDs, and not shown at 5 million.

## Not measured again

[Growth](../decisions/shard-splits.md) from 3 to 60 nodes ended with 31 to 36 led partitions on each node, in one run before the [even and odd blocks](../decisions/partition-locality.md#even-and-odd-partitions).
A zone's failure at 60% of the links' capacity needs separate machines.
