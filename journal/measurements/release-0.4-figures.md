# The figures of release 0.4, and ingest against Kafka

The manual had five pages of figures from about twenty commits, with the goals of three releases. [One page](../../docs/performance.md) replaces them, and they are now
[in this journal](../README.md#measurements). This entry has the runs that the page leaves out.

## Ingest against Kafka

[The first comparison](earlier-comparison.md) gave forklog three times Kafka's ingest. It had phases of 10 s, forklog's own client, and 8 cores, which Kafka exhausted.
`benchmarks/measure_ingest.py` repeats it with librdkafka for both, on more cores and for longer. Retention is 10 s, so that the disk holds a long run. **The result is the reverse.**

| System; host | MB/s | Phase, s | p50, ms | p99, ms | Worst p99 of 5 s | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| Kafka 4.3.1 without sync; 24 reserved cores, other work on the disk | 100 | 8 | 6.6 | 12.0 | 12 | 6.9 |
| | 200 | 8 | 6.6 | 16.4 | 20 | 7.2 |
| | 300 | 8 | 6.9 | 27.0 | 28 | 7.8 |
| | 400 | 8 | 7.3 | 43.0 | 49 | 8.8 |
| `3665b77d`; the same host, a minute later | 100 | 10 | 12.9 | 178 | 202 | 3.0 |
| | 200 | 10 | 15.3 | 984 | 1,047 | 3.4 |
| | 300 | 10 | 511 | 1,910 | 1,997 | 2.6 |
| | 400 | 10 | 4,231 | 9,429 | 9,576 | 2.4 |
| `3665b77d`; an idle host of 32 cores | 50 | 30 | 9.9 | 94 | 251 | 4.5 |
| | 100 | 30 | 12.6 | 199 | 271 | 5.4 |
| | 150 | 30 | 1,021 | 4,203 | 4,620 | 4.5 |
| | 200 | 25 | 11.4 | 566 | 730 | 5.2 |
| | 300 | 25 | 9,257 | 21,004 | 21,299 | 2.7 |
| | 50 | 300 | 8.7 | 25.5 | 83 | 4.4 |
| | 100 | 300 | 229 | 5,759 | 8,659 | 2.7 |
| A build shortly after it; data in tmpfs, on the busy host | 100 | 15 | 6.9 | 14.0 | 14 | 4.0 |
| | 300 | 15 | 9.0 | 20.3 | 21 | 4.8 |
| | 600 | 15 | 16.2 | 168 | 205 | 6.4 |

- **The disk is the limit,** as the tmpfs rows show. The nodes' `write_bytes` were 8.0 to 8.5 times the ingest at 100 MB/s, over 20 s. The WAL and the segments of three replicas explain 6.
  The rest is not traced; zero-filling new WAL files is a candidate. The file system is mounted with `discard`, and retention deletes as much as is written. Its share is not separated.
- **It is no regression that these runs could show.** Alternately at 100 MB/s for 17 s on the busy host, `3f24e86` had a p99 of 167 and 43 ms, and that later build 183 and, a minute afterwards, 109.
- With `blob_min_rate_mb_s=0`, which [writes large batches once](../decisions/write-once.md) at any rate, the nodes wrote 4.5 times the ingest. p99 was 1,617 ms in that one run, so it shows no gain.
- The goal would need 1.2 GB/s, or at least 3.6 GB/s of synced writes. One such disk cannot do that, whatever the code. A fair test needs a disk for each node.
- Kafka was not available on the idle host, so it had the worse conditions. Its settings are one choice, based on the first comparison. It was compiled from its source tag.

## The runs on one host

`0f3e4522` ran alternately with `3f24e86`, with the generator of the first, on an idle host. The page has every run. In the first round the hypervisor took up to 1.7 cores.

| `measure_host.py` | Release | p50, ms | Storage nodes' cores | Refused tasks, of 100 |
| --- | --- | --- | --- | --- |
| `librdkafka-replay` | 0.4 | 20, 21, 16 | 9.6, 9.6, 9.9 | 0 |
| | 0.3 | 43, 38, 33 | 7.7, 6.8, 6.9 | 9, 77, 67 |
| `librdkafka` | 0.4 | 19, 12, 12 | 10.6, 11.3, 11.4 | 0 |
| `builtin` | 0.4 | 3.9, 4.1, 3.9 | 11.2, 11.3, 11.0 | 0 |
| `node-25000` | 0.4, with 4 peers | 6.0, 6.3, 6.0 | | |
| | 0.3, with 23 peers | 34, 28, 18 | | |
| `node-75000-tmpfs` | 0.4 | 1,407, 437, 329 | | |

- **Three figures are worse than [those of earlier builds](earlier-performance.md#one-node-at-full-scale), and none is traced.** CPU for each record was 116 to 121 µs, and is 167. At 75,000 records a second in tmpfs,
  p99 was 20 to 24 ms for 3 s, and the node now falls behind. Replay was 1.38 to 1.54 GB/s a core, and is 1.10 to 1.30. The hosts differ, and no earlier build ran on this one, so a regression is neither shown nor excluded.
  `3f24e86` took 126 to 141 µs here, against 119 in its own earlier runs. On another host, a build between `3665b77d` and the release had 120 µs, and 39 ms at 75,000 a second, in tmpfs for 1 s.
- **On an idle Xeon host with 32 vCPUs, the release does not fall behind, but takes 9% more CPU than `3665b77d` at 25,000 a second.** The probable cause is the [even and odd blocks](../decisions/partition-locality.md#even-and-odd-partitions),
  with which a consumer has more leaders; that was not measured alone. The runs alternated, with the same script and one generator.

  | `node-load` | `3f24e86` | `3665b77d` | `d11c9168` |
  | --- | --- | --- | --- |
  | 25,000 a second: µs a record | 136, 132, 131 | 114, 117, 117 | 128, 127, 126 |
  | p99, ms | 32, 125, 90 | 17, 26, 20 | 23, 39, 31 |
  | 75,000 a second in tmpfs: µs a record | | 59, 61, 63 | 60, 62, 64 |
  | p99, ms; the first two beside tests | | 22, 67, 90 | 20, 18, 47 |

- The fork creation rate, the run at 75,000 a second on the disk, the flood of appends and the replay ran last. The hypervisor took 4.0 cores in the second of those, and 0.9 in the third.
- Not run: the built-in client with replay nodes, 0.3's other `freight` rows, transactions and compaction.
- `forklog bench forks` failed at its second topic, since every topic's probe fork had one name, which the first drop retired. No test runs that command. `0f3e4522` fixes it.
- An earlier run of 0.3 with 4 GB of history had a p99 of 39 and 324 ms in `librdkafka-replay`, with 50% of the tasks done, and 112 ms in `node-25000`.
- In one run of `measure_replay.py` on a busy host, 0.3 replayed 656 MB/s a core, and a build shortly after `3665b77d` 1,160. A production reader of the cold topic got 177 and 76 MB/s there, and 232 to 268 from `0f3e4522` on the idle host.

## Features, on an idle host

These are of `3665b77d` or shortly before, without LTO.

| Figure | Runs |
| --- | --- |
| Compaction, for each core | 102 MB/s, and 148 to 169 with values of 200 B. Production's p99 was 1.0 to 1.7 times its usual value. |
| An aggregate of 400,000 records | Medians of 0.29 to 0.95 s; the slowest took 1.44 |
| An aggregate of 5 million records | Medians of 1.1 to 4.4 s; the slowest took 6.1 |
| Production's p99 without and beside queries | 6.0 and 14.0 ms; 6.9 and 13.5 ms. A third run was disturbed. |
| `freight` on six nodes: p99 without and with agents | 8.6 and 11.7 ms; 8.0 and 9.3. All 83 tasks finished. |
| The same with replay nodes | 6.1 and 11.1; 5.6 and 8.8 |
| The same with librdkafka | 15.6 and 29.8; 13.1 and 24.6. 68 to 77 tasks finished. |

[The earlier page](earlier-performance.md#reruns-keyed-appends-and-queries) has the commands and single runs of reruns, queries and links.
