# Measuring replay nodes on separate machines

**Problem.** Replay nodes exist to keep production's latency unchanged on real machines, with users' clients. The benchmark could not show that: each
process wrote only to its own partitions, through a client that batches across partitions. [Replay nodes](earlier-replay-nodes.md#measurements) has the
method and the summary. This entry has the decisions and all runs.

## The generator

| Question | Options | Choice |
| --- | --- | --- |
| Timing a record that another machine sent | Wall clocks: they differed by up to 53 ms here, five times the latency. Estimated offsets: the error is half of the path's asymmetry, which load changes (not measured). Timing only a process's own records. | The last. With four generators it samples a quarter of each partition's deliveries, and all are still checked. |
| Checking another process's acknowledged offsets | At the merge of the reports: a group would not know when to stop reading. Through a topic, after the run. | The topic. It also carries readiness, so no run waits for a guessed `--start-at`. |
| librdkafka | In every build; a second binary; a Cargo feature. | The feature. It needs a C++ compiler, and the workers are the same executable. |

Each *set* is 17 machines: nine servers and eight generators. Up to eight sets ran side by side, and may have shared hosts. On one set the control's p99 was 16, 42 and 27 ms within
90 s, so many short pairs were used, and decisions rest on p50. Control phases include the replay nodes' prefetching of 16 MB/s. Runs on one cluster share a
topic, so later ones replay more live-sized batches.

In the tables, an arrow leads from the phases without agents to those with them. "Sent" and "calls" are what storage nodes did for agents. A failed task is nearly always one
that had not finished when the drain ended. No run had a failed check or a production error.

## Forwarded appends

The first trial (`78fea7d` with switches) had a p50 ratio of 0.98 without fork appends and 1.09 to 1.13 with 3,000 records a task on set 1, and 1.01 with 30 on set 2.
`af420e6` has the switches for the alternatives, and `da5dc3c` removes them.

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No appends | 1 | 9.6 → 9.3 | 25 21 25 23 → 23 23 22 29 | 1.04 | 446; 0 | 199, 0, 0; 8.0 | 6.0 → 6.4 | 17; 921 | 99 | 0.8 → 0.8 |
| 30 records | 2 | 11.0 → 11.1 | 27 46 37 → 36 35 30 | 0.87 | 452; 0 | 300, 0, 0; 8.4 | 5.9 → 6.2 | 15; 919 | 100 | 0.6 → 0.7 |
| 3,000 records, 4 MiB window | 1 | 8.4 → 9.3 | 16 42 27 → 17 44 32 | 1.07 | 447; 24 | 300, 0, 0; 7.9 | 5.6 → 6.7 | 36; 3,634 | 96 | 0.3 → 0.3 |
| The same, shorter phases | 1 | 10.1 → 11.5 | 22 23 25 24 → 29 24 25 25 | 1.10 | 449; 24 | 199, 0, 0; 8.0 | 5.9 → 6.9 | 37; 3,555 | 96 | 0.6 → 0.6 |
| The same, shorter phases | 1 | 10.1 → 11.0 | 26 27 24 21 → 27 24 24 27 | 1.03 | 448; 24 | 199, 0, 0; 8.1 | 6.0 → 7.1 | 37; 3,481 | 96 | 0.4 → 0.4 |
| The same, shorter phases | 2 | 10.9 → 11.1 | 47 47 41 24 → 51 60 47 43 | 1.20 | 445; 21 | 181, 0, 18; 7.0 | 5.9 → 6.9 | 35; 2,991 | 96 | 0.9 → 1.0 |
| Only forks of one partition | 1 | 11.5 → 12.2 | 26 47 56 27 → 40 67 40 31 | 0.97 | 445; 25 | 199, 0, 0; 8.1 | 5.9 → 6.7 | 37; 1,322 | 95 | 1.2 → 1.2 |
| Proposals wait for production's syncs and frames | 1 | 8.4 → 9.1 | 19 17 16 19 → 19 20 22 25 | 1.20 | 443; 23 | 198, 0, 1; 7.8 | 5.9 → 6.9 | 36; 3,188 | 96 | 0.2 → 0.3 |
| Forwarding paced to 25 MB/s, 32 KiB entries | 1 | 10.7 → 11.5 | 23 28 31 31 → 30 28 30 30 | 1.03 | 449; 24 | 199, 0, 0; 8.2 | 6.1 → 7.1 | 37; 3,436 | 96 | 0.8 → 0.7 |
| The same, with 16 KB client batches | 1 | 9.3 → 9.8 | 21 22 22 26 → 22 25 23 21 | 1.01 | 442; 23 | 198, 0, 1; 7.8 | 5.9 → 7.0 | 36; 3,629 | 96 | 0.3 → 0.2 |
| **256 KiB window** | 1 | 9.4 → 9.8 | 21 20 21 18 → 21 21 22 19 | 1.02 | 452; 25 | 199, 0, 0; 8.3 | 5.9 → 6.8 | 37; 3,450 | 96 | 0.4 → 0.4 |
| **256 KiB window** | 1 | 10.0 → 10.6 | 23 23 20 22 → 27 29 22 22 | 1.16 | 452; 24 | 199, 0, 0; 8.0 | 6.1 → 7.1 | 37; 3,546 | 96 | 0.5 → 0.4 |
| 64 KiB window, 64 KiB uncommitted | 1 | 9.4 → 10.1 | 26 20 25 21 → 21 25 24 26 | 1.02 | 451; 24 | 199, 0, 0; 8.1 | 5.9 → 6.9 | 41; 3,540 | 95 | 0.9 → 0.7 |
| Nine storage nodes | 3 | 7.3 → 8.6 | 34 20 15 → 23 18 20 | 0.88 | 445; 25 | 300, 0, 0; 8.2 | 7.2 → 9.8 | 423; 0 |  | 0.6 → 0.4 |
| The same, shorter phases | 3 | 8.2 → 9.4 | 26 24 21 20 → 28 28 25 22 | 1.14 | 426; 22 | 185, 0, 14; 7.0 | 7.2 → 10.0 | 400; 0 |  | 0.8 → 0.7 |

- Replay nodes already merge appends: 2,190 batches a second became 300 entries, beside production's 12,000 requests. So sharing syncs and frames has few
  messages to save. It added 3 ms to a creation, and nearly stalled fork work while production was idle.
- Every variant gave 1.05 to 1.08, which these runs cannot tell apart. The window stays (`1be2360`), because it is one constant: a task's 3 MB no longer reaches
  the leader's link in one burst, before admission.
- **Its gain is not established.** It was 1.05 and 1.06 against 1.10, 1.13 and 1.09 here, but 1.13 and 1.06 against 1.13 and 1.10 in the final series.
- The rest is the bytes: 25 MB/s, replicated three times, add about 0.7 cores to the storage nodes. Only tails outside production's shards would remove that. The run
  without appends bounds the gain at 5 to 10%, and at full scale appends are a hundredth of this share. Not built.

## Overload

At `c91d3f8`, ten times the demand gave a p50 ratio of 1.47, and 20 tasks a second were admitted while 13 finished. With 30 records the ratio was 0.95. The counters showed four defects:

| Evidence | Cause | Change |
| --- | --- | --- |
| 62 MB/s appended, but 41 MB/s read back | A replay node's reads had the pacer's share of one agent. | A share for each fork (`1350e9e`) |
| The mean append rose from 4.4 to 7.3 ms, against an allowance of 1.5 ms; clocks 53 ms apart | The nodes' 60 ms probes hardly overlapped. | Probes follow the cluster's time (`007a819`) |
| After both, 24 MB/s of appends still gave 1.44, with 5,500 index reads a second | Index reads of wide forks' tiny chunks were not paced, so they ran during probes. | They cost a request (`3885f20`), and `826071a` avoids many |
| `create-storm` reached 2,985 a second, and 1.31 | Creations through replay nodes were not paced. | `67f9081` |

The first guess was that the window and the clocks explained the ratio. The runs below, each with one of the first changes turned off, do not support it: the spread between
equal runs exceeds every difference. The changes stay on the evidence of the counters, and none has a measured gain by itself. With all of them and `b30ff08`, on other machines, the rate was 16.4, 10.3
and 16.9 tasks a second instead of 12.8, and the ratio stayed above the goal. In the worst final run the mean append still rose from 3.9 to 7.8 ms. Segment writes, 184 MB/s there, and mirror
syncs continue during probes, which may raise the baseline; that was not measured.

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c91d3f8`, 10 times | 2 | 8.4 → 12.3 | 22 → 34 | 1.53 | 1,345; 62 | 251, 1801, 448; 12.8 | 5.9 → 8.6 | 62; 5,573 | 97 | 0.3 → 0.4 |
| With 30 records | 2 | 9.2 → 8.8 | 23 → 22 | 0.97 | 1,583; 1 | 893, 1596, 11; 29.3 | 6.6 → 6.6 | 19; 2,285 | 100 | 0.3 → 0.3 |
| With the 256 KiB window | 2 | 10.2 → 11.7 | 26 → 29 | 1.13 | 1,024; 53 | 389, 2021, 90; 9.1 | 6.5 → 8.7 | 56; 7,968 | 97 | 0.7 → 0.5 |
| The same, 2 times | 2 | 8.7 → 9.4 | 21 → 22 | 1.05 | 890; 50 | 333, 0, 0; 16.4 | 7.0 → 7.9 | 60; 6,565 | 96 | 0.4 → 0.2 |
| Window, shares and alignment, 10 times | 1 | 8.1 → 11.6 | 17 → 26 | 1.53 | 1,185; 24 | 44, 1558, 65; 8.2 | 5.7 → 8.5 | 46; 10,092 | 98 | 0.4 → 0.4 |
| Window, shares and alignment, 10 times | 1 | 13.1 → 13.3 | 33 → 35 | 1.05 | 1,399; 38 | 58, 1425, 184; 12.5 | 6.1 → 8.6 | 55; 9,626 | 97 | 0.8 → 0.8 |
| Window, shares and alignment, 10 times | 2 | 9.6 → 13.3 | 27 → 59 | 2.18 | 635; 4 | 0, 1662, 5; 2.4 | 6.1 → 6.8 | 25; 3,489 | 99 | 0.5 → 1.8 |
| Without the window | 1 | 14.6 → 18.4 | 31 → 41 | 1.31 | 1,141; 41 | 124, 1543, 0; 10.2 | 6.1 → 8.8 | 53; 8,732 | 97 | 0.9 → 0.8 |
| Without the window | 2 | 8.6 → 11.0 | 22 → 25 | 1.10 | 1,046; 39 | 98, 1566, 3; 14.2 | 5.8 → 8.3 | 57; 9,323 | 97 | 0.4 → 0.2 |
| Without the window | 2 | 12.1 → 14.1 | 35 → 37 | 1.06 | 704; 20 | 6, 1659, 2; 5.7 | 6.0 → 8.8 | 39; 12,085 | 98 | 1.2 → 0.7 |
| Without the shares | 1 | 7.9 → 11.2 | 18 → 26 | 1.47 | 1,035; 48 | 4, 1501, 162; 8.2 | 5.7 → 8.7 | 56; 9,468 | 97 | 0.4 → 0.5 |
| Without the shares | 2 | 13.0 → 19.6 | 45 → 52 | 1.16 | 723; 25 | 13, 1647, 7; 3.6 | 5.7 → 8.7 | 41; 10,273 | 98 | 1.7 → 1.2 |
| Without the alignment | 1 | 13.0 → 16.3 | 32 → 44 | 1.38 | 1,061; 35 | 33, 1491, 143; 8.1 | 6.1 → 8.7 | 51; 9,998 | 97 | 0.9 → 1.1 |
| Without the alignment | 2 | 9.4 → 11.2 | 19 → 26 | 1.33 | 1,052; 27 | 73, 1582, 12; 10.3 | 6.1 → 8.4 | 48; 11,707 | 97 | 0.3 → 0.5 |
| `max_fork_delay_us=400` | 3 | 9.5 → 11.3 | 25 → 29 | 1.17 | 410; 5 | 1, 1666, 0; 1.8 | 5.5 → 6.8 | 24; 3,492 | 99 | 0.8 → 0.8 |
| The same, 3 times | 3 | 12.0 → 11.7 | 29 → 29 | 1.00 | 445; 22 | 189, 291, 20; 7.5 | 5.7 → 7.2 | 35; 5,446 | 96 | 1.0 → 0.9 |

The default margin explains the paced abuses. At a baseline of 4.4 ms it allows 1.5 ms more for an append, which is about the p50 ratio of 1.2 that `append-flood` and `create-storm`
have. Half of it gives about 1.15, but `freight`'s tasks took 1.9 to 2.7 s, against 1.6 s on other sets, and it was not measured on one host. So the default stays.

With `memory_limit_mb=1000`, overloaded replay nodes also closed agents' connections whose Produce requests had waited 4 s for memory: up to 29 a second in the trial.

## Other runs of the trial

On `c91d3f8`; the last is on `78fea7d`. The replay nodes were restarted by mistake during `hot-partition`. In the last run the 32 GB disks had reached the pin budget, and the run after it gave no report.
The hit rates with a quarter led to [an eviction fix](../decisions/replay-cache.md).

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 KB batches | 3 | 8.6 → 8.9 | 19 → 20 | 1.10 | 447; 23 | 100, 0, 0; 7.9 | 5.7 → 6.9 | 36; 4,167 | 96 | 0.2 → 0.3 |
| Cold | 2 | 8.8 → 11.0 | 17 24 → 26 27 | 1.23 | 409; 20 | 324, 9, 0; 6.7 | 6.8 → 8.3 | 217; 4,763 | 47 | 0.4 → 0.5 |
| A quarter | 2 | 9.7 → 11.8 | 41 → 55 | 1.33 | 156; 8 | 58, 109, 0; 2.6 | 6.1 → 7.6 | 153; 2,095 | 4 | 0.5 → 1.1 |
| A quarter, 1 KB batches; the second at 200 forks a minute | 3 | 8.5 → 10.2 | 36 → 30 | 0.83 | 246; 13 | 43, 63, 61; 4.0 | 6.2 → 7.5 | 272; 3,252 | 0 | 0.4 → 0.7 |
| A quarter, 1 KB batches; the second at 200 forks a minute | 3 | 10.2 → 15.0 | 33 → 46 | 1.38 | 162; 9 | 64, 2, 0; 2.9 | 5.7 → 7.3 | 190; 2,896 | 3 | 1.5 → 1.6 |
| `hot-partition` | 3 | 7.6 → 7.8 | 19 20 → 21 21 | 1.11 | 788; 15 | 22, 76, 502; 3.6 | 5.7 → 6.4 | 49; 1,854 | 97 | 0.3 → 0.3 |
| `scan` | 3 | 8.8 → 9.4 | 20 20 → 23 24 | 1.15 | 892; 0 |  | 5.7 → 6.2 | 15; 1,571 | 100 | 0.3 → 0.4 |
| `stall` | 3 | 8.1 → 7.6 | 25 23 → 25 21 | 0.97 | 0; 0 | 50 operations a second | 5.6 → 6.0 | 16; 469 | 99 | 0.7 → 0.7 |
| `compressed-fork-points` | 3 | 9.0 → 9.4 | 22 20 → 23 26 | 1.16 | 0; 0 | 422 operations a second | 5.7 → 6.4 | 15; 796 | 82 | 0.5 → 0.7 |
| `connection-storm` | 3 | 9.0 → 9.3 | 19 28 → 19 33 | 1.17 | 0; 0 | 5,592 operations a second | 5.8 → 6.0 | 16; 360 |  | 0.4 → 0.4 |
| `interfaces` | 3 | 8.5 → 9.6 | 28 30 → 26 36 | 1.10 | 0; 0 | 26 operations a second | 5.6 → 6.7 | 26; 1,837 | 99 | 0.9 → 0.8 |
| `append-flood` | 3 | 9.0 → 10.8 | 17 27 → 23 24 | 1.00 | 0; 94 |  | 5.6 → 7.4 | 25; 1,666 |  | 0.5 → 0.3 |
| `create-storm` | 3 | 8.9 → 11.6 | 17 27 → 30 35 | 1.37 | 0; 0 | 2,985 operations a second | 5.9 → 9.4 | 16; 402 |  | 0.5 → 0.4 |
| librdkafka, 8 producers | 2 | 13.4 → 13.6 | 87 130 → 407 105 | 3.02 | 446; 23 | 193, 0, 7; 7.5 | 5.8 → 7.3 | 36; 3,829 | 95 | 0.5 → 0.3 |
| librdkafka, 32 producers, 30 records | 1 | 13.0 → 13.3 | 32 37 31 30 → 39 32 35 33 | 1.06 | 224; 0 | 97, 99, 3; 3.7 | 6.2 → 6.5 | 15; 1,039 | 100 | 0.7 → 0.7 |

## The final series

On other machines than the trial, so the set numbers are unrelated.

### Six storage nodes and three replay nodes

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 1 | 8.6 → 9.0 | 29 31 22 18 → 34 22 23 17 | 1.04 | 445; 25 | 299, 0, 0; 8.1 | 5.7 → 6.9 | 37; 2,294 | 96 | 0.3 → 0.2 |
| `freight` | 2 | 10.5 → 12.9 | 32 36 31 44 → 38 37 46 52 | 1.17 | 449; 25 | 299, 0, 0; 8.3 | 5.9 → 7.2 | 37; 2,387 | 96 | 0.5 → 0.7 |
| `freight` | 3 | 8.4 → 8.8 | 21 19 23 15 → 27 23 23 21 | 1.16 | 451; 25 | 299, 0, 0; 8.1 | 5.5 → 6.5 | 37; 2,267 | 96 | 0.6 → 0.7 |
| 30 records | 1 | 9.9 → 10.1 | 37 42 34 28 → 40 41 29 34 | 1.01 | 444; 0 | 299, 0, 0; 7.9 | 5.9 → 6.3 | 15; 1,126 | 100 | 1.2 → 1.2 |
| 30 records | 2 | 15.3 → 14.6 | 45 50 46 46 → 45 38 42 51 | 0.95 | 451; 0 | 299, 0, 0; 8.3 | 6.2 → 6.6 | 15; 1,127 | 100 | 0.9 → 1.0 |
| 30 records | 3 | 7.0 → 7.4 | 15 20 18 20 → 21 17 23 22 | 1.13 | 449; 0 | 299, 0, 0; 8.4 | 5.5 → 5.9 | 15; 1,115 | 100 | 0.5 → 0.7 |
| No appends | 7 | 8.6 → 8.7 | 23 20 21 21 → 24 19 24 20 | 1.03 | 423; 0 | 192, 0, 7; 7.2 | 5.6 → 6.1 | 15; 1,219 | 100 | 0.5 → 0.4 |
| No appends | 8 | 10.2 → 9.8 | 42 23 26 27 → 35 26 23 23 | 0.88 | 446; 0 | 199, 0, 0; 8.2 | 6.1 → 6.3 | 15; 1,102 | 100 | 0.4 → 0.3 |
| 1 KB batches | 4 | 12.0 → 12.2 | 32 32 33 → 37 36 34 | 1.11 | 433; 20 | 151, 0, 0; 6.3 | 5.5 → 6.6 | 34; 2,336 | 97 | 0.6 → 0.6 |
| 1 KB batches | 5 | 9.1 → 10.3 | 20 30 28 → 26 29 26 | 1.00 | 437; 21 | 151, 0, 0; 6.9 | 5.6 → 6.6 | 35; 2,408 | 96 | 1.0 → 0.8 |
| 1 KB batches | 6 | 13.2 → 14.0 | 51 36 35 → 40 40 41 | 0.94 | 437; 22 | 151, 0, 0; 7.3 | 5.5 → 6.7 | 38; 2,547 | 96 | 1.0 → 0.8 |
| The same, 4 MiB window | 5 | 8.9 → 10.0 | 23 22 48 → 29 56 58 | 1.31 | 443; 22 | 151, 0, 0; 6.8 | 5.5 → 6.5 | 37; 2,415 | 96 | 0.6 → 0.7 |
| The same, 4 MiB window | 6 | 16.8 → 18.5 | 72 97 140 → 89 86 148 | 1.07 | 442; 23 | 150, 0, 1; 7.3 | 5.5 → 6.7 | 36; 2,456 | 96 | 1.3 → 1.4 |
| librdkafka, 8 producers | 1 | 14.2 → 16.6 | 79 245 122 → 182 345 220 | 1.56 | 440; 20 | 224, 0, 0; 6.0 | 5.8 → 7.3 | 34; 2,682 | 96 | 1.0 → 0.9 |
| librdkafka, 8 producers | 2 | 18.1 → 23.7 | 240 212 198 → 481 346 321 | 1.81 | 438; 20 | 221, 3, 0; 6.0 | 6.3 → 7.5 | 33; 2,332 | 96 | 1.1 → 1.2 |
| librdkafka, 8 producers | 3 | 10.7 → 12.2 | 228 78 136 → 278 115 116 | 1.18 | 403; 19 | 207, 0, 17; 5.7 | 5.5 → 6.6 | 32; 2,587 | 96 | 0.3 → 0.4 |
| librdkafka, 32 producers | 1 | 13.9 → 14.9 | 50 58 55 → 53 54 51 | 0.98 | 442; 21 | 222, 0, 2; 6.6 | 5.8 → 7.3 | 37; 3,057 | 95 | 0.8 → 0.6 |
| librdkafka, 32 producers | 2 | 19.3 → 20.0 | 64 54 56 → 66 57 62 | 1.05 | 439; 19 | 215, 1, 8; 6.0 | 6.4 → 7.8 | 33; 2,363 | 96 | 0.9 → 0.8 |
| librdkafka, 32 producers | 3 | 11.9 → 13.6 | 73 119 122 → 99 78 133 | 0.99 | 400; 17 | 191, 0, 33; 5.1 | 5.7 → 6.9 | 31; 2,466 | 96 | 0.5 → 0.5 |
| 2 times | 1 | 7.8 → 10.6 | 82 → 25 | 0.31 | 813; 44 | 469, 32, 0; 14.3 | 5.7 → 7.6 | 54; 4,214 | 96 | 0.2 → 0.4 |
| 2 times | 2 | 12.5 → 13.6 | 37 → 41 | 1.12 | 869; 46 | 501, 0, 0; 15.5 | 6.2 → 8.1 | 57; 5,083 | 96 | 0.8 → 0.6 |
| 2 times | 3 | 7.8 → 10.5 | 21 → 26 | 1.22 | 819; 43 | 459, 42, 0; 14.4 | 5.5 → 7.3 | 55; 5,830 | 96 | 0.9 → 0.6 |
| 3 times | 1 | 11.3 → 14.1 | 26 → 58 | 2.26 | 874; 45 | 414, 263, 73; 14.6 | 6.1 → 8.1 | 55; 5,876 | 96 | 0.9 → 1.6 |
| 3 times | 2 | 10.5 → 14.5 | 33 → 45 | 1.34 | 998; 48 | 253, 186, 311; 11.6 | 6.3 → 8.7 | 59; 7,052 | 96 | 0.6 → 0.5 |
| 3 times | 3 | 9.2 → 10.9 | 23 → 29 | 1.25 | 788; 45 | 456, 293, 1; 14.9 | 5.7 → 7.3 | 55; 5,204 | 96 | 0.8 → 0.7 |
| 10 times | 1 | 7.5 → 12.4 | 19 → 38 | 1.98 | 899; 55 | 404, 1957, 139; 16.4 | 5.8 → 8.5 | 64; 8,481 | 95 | 0.2 → 0.6 |
| 10 times | 2 | 15.7 → 14.5 | 52 → 52 | 1.01 | 330; 31 | 14, 2448, 38; 10.3 | 6.1 → 7.6 | 43; 4,375 | 92 | 1.2 → 0.8 |
| 10 times | 3 | 8.3 → 9.9 | 24 → 27 | 1.13 | 855; 50 | 358, 2054, 88; 16.9 | 5.6 → 7.1 | 60; 4,684 | 95 | 0.6 → 0.5 |
| 10 times, 30 records | 4 | 11.4 → 11.6 | 28 → 32 | 1.16 | 1,024; 1 | 569, 1909, 22; 18.7 | 6.1 → 6.7 | 15; 1,398 | 100 | 0.5 → 0.9 |
| 10 times, 30 records | 5 | 10.2 → 10.2 | 35 → 44 | 1.25 | 1,125; 1 | 634, 1837, 29; 20.2 | 5.6 → 6.2 | 15; 1,486 | 100 | 1.1 → 1.4 |
| 10 times, 30 records | 6 | 8.9 → 10.1 | 33 → 56 | 1.72 | 913; 1 | 455, 1968, 77; 17.2 | 5.5 → 5.8 | 15; 1,461 | 100 | 1.1 → 1.5 |
| Cold | 7 | 8.6 → 10.1 | 45 → 40 | 0.88 | 412; 22 | 238, 12, 0; 7.2 | 6.6 → 8.0 | 276; 2,920 | 56 | 0.9 → 0.4 |
| Cold | 7 | 7.8 → 8.9 | 19 → 22 | 1.12 | 427; 22 | 250, 0, 0; 7.1 | 6.4 → 7.9 | 302; 3,193 | 48 | 0.3 → 0.1 |
| Cold | 8 | 11.0 → 12.9 | 38 → 41 | 1.08 | 380; 20 | 223, 27, 0; 6.3 | 6.8 → 8.3 | 246; 3,026 | 46 | 1.0 → 0.5 |
| Cold | 8 | 10.5 → 12.2 | 32 → 40 | 1.23 | 348; 17 | 205, 45, 0; 5.8 | 6.9 → 8.3 | 254; 3,132 | 35 | 0.5 → 0.4 |
| A quarter | 7 | 8.4 → 9.8 | 22 → 48 | 2.20 | 348; 19 | 177, 53, 20; 6.3 | 6.8 → 8.2 | 300; 3,094 | 13 | 0.2 → 0.7 |
| A quarter | 7 | 7.8 → 10.4 | 161 → 166 | 1.03 | 270; 15 | 101, 149, 0; 5.2 | 5.8 → 7.8 | 227; 3,056 | 21 | 1.7 → 1.4 |
| A quarter | 8 | 9.9 → 12.5 | 31 → 34 | 1.12 | 351; 19 | 199, 51, 0; 6.0 | 6.7 → 8.5 | 304; 2,843 | 7 | 0.5 → 0.6 |
| A quarter | 8 | 10.1 → 12.9 | 24 → 51 | 2.18 | 294; 16 | 174, 76, 0; 5.5 | 6.1 → 8.5 | 245; 2,485 | 18 | 0.6 → 0.9 |
| `hot-partition` | 4 | 10.9 → 11.8 | 34 34 34 → 39 37 32 | 1.07 | 762; 10 | 46, 458, 396; 2.5 | 6.2 → 7.0 | 35; 1,869 | 98 | 1.0 → 1.0 |
| `hot-partition` | 5 | 10.5 → 11.1 | 28 27 22 → 23 25 26 | 0.94 | 937; 9 | 14, 299, 587; 2.5 | 6.0 → 6.8 | 35; 1,611 | 98 | 0.5 → 0.4 |
| `hot-partition` | 6 | 8.9 → 9.4 | 81 83 102 → 126 103 141 | 1.39 | 707; 8 | 7, 272, 621; 2.2 | 5.6 → 6.2 | 26; 1,482 | 99 | 2.4 → 2.6 |
| `scan` | 4 | 8.8 → 9.0 | 17 28 65 → 18 31 130 | 1.19 | 722; 0 |  | 6.2 → 6.6 | 15; 1,598 | 100 | 0.9 → 1.0 |
| `scan` | 5 | 10.8 → 11.4 | 27 30 26 → 34 28 26 | 1.11 | 927; 0 |  | 5.9 → 6.5 | 15; 1,876 | 100 | 0.9 → 0.9 |
| `scan` | 6 | 9.9 → 9.8 | 92 85 99 → 105 98 108 | 1.14 | 842; 0 |  | 5.6 → 6.0 | 15; 1,929 | 100 | 2.3 → 2.5 |
| `backfill` | 4 | 8.4 → 8.9 | 20 18 16 → 19 17 27 | 1.28 | 442; 0 | 150, 0, 1; 7.8 | 6.2 → 6.3 | 15; 687 | 100 | 0.1 → 0.5 |
| `backfill` | 5 | 11.0 → 11.6 | 25 30 27 → 33 26 25 | 1.04 | 451; 0 | 148, 0, 3; 8.3 | 5.8 → 5.9 | 15; 708 | 100 | 0.6 → 0.8 |
| `backfill` | 6 | 10.3 → 10.9 | 65 66 57 → 64 67 61 | 1.03 | 447; 0 | 151, 0, 0; 8.3 | 5.6 → 5.8 | 16; 723 | 100 | 1.8 → 1.9 |
| `stall` | 4 | 9.0 → 8.9 | 22 22 23 → 20 22 22 | 0.96 | 0; 0 | 50 operations a second | 5.9 → 6.3 | 16; 464 | 99 | 0.8 → 0.7 |
| `stall` | 5 | 9.5 → 10.3 | 23 21 23 → 24 22 28 | 1.12 | 0; 0 | 50 operations a second | 5.9 → 6.4 | 16; 446 | 99 | 0.7 → 0.7 |
| `stall` | 6 | 9.9 → 9.6 | 61 46 61 → 68 94 88 | 1.44 | 0; 0 | 50 operations a second | 5.7 → 6.1 | 16; 451 | 98 | 1.6 → 2.1 |
| `compressed-fork-points` | 4 | 8.5 → 8.9 | 19 19 23 → 21 18 25 | 1.07 | 0; 0 | 359 operations a second | 6.2 → 7.1 | 15; 721 | 13 | 0.1 → 0.2 |
| `compressed-fork-points` | 5 | 10.8 → 11.6 | 28 25 31 → 41 34 26 | 1.24 | 0; 0 | 339 operations a second | 5.9 → 6.6 | 15; 688 | 12 | 0.9 → 0.9 |
| `compressed-fork-points` | 6 | 10.0 → 10.4 | 70 97 56 → 98 95 56 | 1.09 | 0; 0 | 394 operations a second | 5.6 → 6.4 | 15; 735 | 19 | 2.1 → 2.1 |
| `connection-storm` | 4 | 9.1 → 9.6 | 22 38 23 → 38 30 27 | 1.08 | 0; 0 | 3,823 operations a second | 6.3 → 6.6 | 16; 388 |  | 0.4 → 0.6 |
| `connection-storm` | 5 | 9.1 → 10.3 | 20 23 22 → 23 21 28 | 1.16 | 0; 0 | 5,172 operations a second | 5.6 → 5.9 | 16; 395 |  | 0.8 → 0.8 |
| `connection-storm` | 6 | 9.5 → 10.2 | 84 88 108 → 82 81 79 | 0.86 | 0; 0 | 4,806 operations a second | 5.6 → 5.9 | 16; 390 |  | 2.3 → 2.2 |
| `interfaces` | 4 | 9.0 → 9.3 | 23 25 28 → 25 26 29 | 1.06 | 0; 0 | 23 operations a second | 5.8 → 6.7 | 17; 1,487 | 100 | 0.6 → 0.4 |
| `interfaces` | 5 | 10.4 → 11.1 | 31 30 29 → 33 32 29 | 1.05 | 0; 0 | 26 operations a second | 5.7 → 6.8 | 17; 1,686 | 100 | 1.2 → 1.1 |
| `interfaces` | 6 | 9.5 → 9.7 | 79 93 50 → 76 83 64 | 0.93 | 0; 0 | 26 operations a second | 5.4 → 6.3 | 17; 1,838 | 100 | 2.2 → 2.3 |
| `append-flood` | 4 | 8.3 → 10.4 | 23 18 23 → 25 26 30 | 1.26 | 0; 89 |  | 5.8 → 7.4 | 29; 909 |  | 0.3 → 0.3 |
| `append-flood` | 5 | 10.0 → 12.1 | 31 31 30 → 39 39 38 | 1.25 | 0; 83 |  | 5.7 → 7.3 | 29; 926 |  | 1.3 → 1.3 |
| `append-flood` | 6 | 11.2 → 13.4 | 44 33 39 → 64 54 35 | 1.33 | 0; 76 |  | 5.6 → 7.0 | 28; 801 |  | 1.1 → 1.0 |
| `create-storm` | 4 | 9.2 → 11.2 | 24 25 23 → 29 27 31 | 1.21 | 0; 0 | 1,161 operations a second | 6.1 → 8.3 | 16; 367 |  | 0.4 → 0.4 |
| `create-storm` | 5 | 12.4 → 14.5 | 41 37 37 → 47 41 37 | 1.11 | 0; 0 | 1,310 operations a second | 5.6 → 8.0 | 16; 415 |  | 1.5 → 1.6 |
| `create-storm` | 6 | 9.8 → 12.2 | 35 64 45 → 61 70 74 | 1.34 | 0; 0 | 584 operations a second | 5.5 → 6.8 | 15; 300 |  | 1.7 → 1.7 |
| `group-flood` | 4 | 8.8 → 9.7 | 23 23 25 → 26 28 27 | 1.14 | 0; 0 |  | 6.3 → 9.2 | 16; 370 |  | 0.3 → 0.3 |
| `group-flood` | 5 | 9.7 → 11.6 | 27 23 28 → 31 31 36 | 1.25 | 0; 0 |  | 6.0 → 9.9 | 16; 388 |  | 0.7 → 0.7 |
| `group-flood` | 6 | 9.2 → 11.0 | 92 98 94 → 106 86 117 | 1.13 | 0; 0 |  | 5.7 → 9.2 | 16; 404 |  | 2.5 → 2.3 |
| `commit-loop` | 4 | 8.9 → 10.2 | 19 23 24 → 29 24 25 | 1.18 | 0; 0 |  | 6.1 → 8.8 | 16; 410 |  | 0.4 → 0.3 |
| `commit-loop` | 5 | 11.1 → 12.3 | 28 26 25 → 28 30 27 | 1.06 | 0; 0 |  | 5.8 → 8.4 | 16; 358 |  | 0.7 → 0.4 |
| `commit-loop` | 6 | 9.5 → 12.5 | 93 90 88 → 90 105 76 | 1.01 | 0; 0 |  | 5.4 → 8.0 | 16; 362 |  | 2.5 → 2.5 |

- An erased replay node prefetches at once, so the control phases of "cold" and of each set's first "quarter" include 47 to 106 MB/s of that, and their ratios are too low.
- With a quarter, the hit rate was 7 and 13% after 30 s, and 18 and 21% in the next run.
- With 30 records, ten times the demand got 913 to 1,125 MB/s, about what bare TCP later carried on the same machines: 1,028, 1,068 and 907 MB/s over 96 streams. One set of the trial had served 1,583 MB/s.
- A creation's p50 was 1.41, 0.97, 1.65 times the sum of four median round trips and a sync. A fork at the end has a fifth. The bare round trip from an agent
  to a replay node had a p99 of 19 to 34 ms in `freight`, and of 260 to 388 ms in overload, so the tails are mostly queues on the links that carry replay.

### With `max_fork_delay_us=400`

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 4 | 9.2 → 10.0 | 30 26 26 → 33 27 28 | 1.07 | 432; 19 | 151, 0, 0; 6.3 | 5.4 → 6.3 | 33; 2,573 | 97 | 0.6 → 0.6 |
| `freight` | 5 | 7.7 → 8.3 | 15 22 28 → 18 19 27 | 1.05 | 451; 23 | 151, 0, 0; 7.7 | 5.5 → 6.6 | 40; 2,818 | 96 | 0.1 → 0.1 |
| `freight` | 6 | 13.8 → 15.3 | 227 246 244 → 239 204 250 | 0.96 | 442; 18 | 139, 6, 6; 5.7 | 5.3 → 6.6 | 32; 2,555 | 97 | 1.2 → 1.2 |
| `create-storm` | 4 | 9.6 → 11.0 | 24 27 → 29 29 | 1.13 | 0; 0 | 483 operations a second | 5.7 → 6.7 | 15; 327 |  | 0.5 → 0.5 |
| `create-storm` | 5 | 8.4 → 9.3 | 22 27 → 28 29 | 1.11 | 0; 0 | 644 operations a second | 5.9 → 6.9 | 15; 318 |  | 0.7 → 0.7 |
| `create-storm` | 6 | 14.5 → 17.1 | 242 339 → 202 162 | 0.59 | 0; 0 | 321 operations a second | 5.4 → 6.3 | 15; 262 |  | 0.8 → 1.1 |
| `append-flood` | 4 | 9.2 → 10.6 | 28 28 → 33 32 | 1.16 | 0; 55 |  | 5.6 → 6.7 | 26; 752 |  | 0.9 → 1.0 |
| `append-flood` | 5 | 9.5 → 10.1 | 23 24 → 23 23 | 0.99 | 0; 70 |  | 5.6 → 6.8 | 28; 799 |  | 0.4 → 0.2 |

### Nine storage nodes

They ran 12 minutes after the replay nodes on the same sets, not alternately. One run at 3 times did not start, because the cluster still refused the fork with which the benchmark detects fork support.

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 1 | 9.8 → 11.3 | 22 26 24 24 → 26 40 29 30 | 1.34 | 437; 24 | 299, 0, 0; 7.9 | 7.5 → 10.8 | 414; 0 |  | 0.8 → 0.9 |
| `freight` | 2 | 10.6 → 12.7 | 30 29 26 24 → 36 34 34 30 | 1.22 | 439; 23 | 294, 0, 5; 7.5 | 7.8 → 11.3 | 415; 0 |  | 0.7 → 0.6 |
| `freight` | 3 | 6.8 → 7.8 | 26 23 20 17 → 23 27 24 20 | 1.05 | 451; 25 | 299, 0, 0; 8.2 | 7.0 → 9.9 | 428; 0 |  | 0.8 → 0.8 |
| 30 records | 1 | 8.1 → 9.5 | 20 19 19 22 → 21 23 26 29 | 1.28 | 441; 0 | 299, 0, 0; 8.0 | 7.8 → 10.6 | 402; 0 |  | 0.6 → 0.7 |
| 30 records | 2 | 8.3 → 9.3 | 24 24 20 26 → 23 25 27 26 | 1.06 | 454; 0 | 299, 0, 0; 8.7 | 7.8 → 10.6 | 414; 0 |  | 0.3 → 0.5 |
| 30 records | 3 | 8.3 → 8.8 | 220 91 145 147 → 164 114 129 158 | 0.93 | 402; 0 | 261, 0, 38; 7.4 | 7.1 → 9.4 | 369; 0 |  | 3.1 → 3.1 |
| librdkafka, 32 producers | 1 | 15.4 → 17.9 | 67 64 48 → 66 64 55 | 0.99 | 390; 18 | 194, 1, 29; 5.4 | 8.0 → 11.7 | 375; 0 |  | 1.2 → 1.3 |
| librdkafka, 32 producers | 2 | 19.2 → 21.3 | 223 108 204 → 134 216 233 | 1.11 | 424; 21 | 218, 0, 6; 6.6 | 8.0 → 12.3 | 410; 0 |  | 0.5 → 0.5 |
| librdkafka, 32 producers | 3 | 19.2 → 19.7 | 266 230 401 → 495 213 227 | 1.01 | 389; 18 | 195, 0, 29; 5.6 | 7.3 → 10.7 | 380; 0 |  | 3.3 → 3.2 |
| 2 times | 1 | 9.5 → 11.8 | 30 → 28 | 0.94 | 685; 39 | 394, 107, 0; 12.8 | 7.8 → 12.3 | 659; 0 |  | 0.5 → 0.6 |
| 2 times | 2 | 9.8 → 12.0 | 25 → 31 | 1.26 | 709; 39 | 379, 113, 9; 12.9 | 7.9 → 12.9 | 686; 0 |  | 0.7 → 0.4 |
| 2 times | 3 | 6.4 → 9.1 | 46 → 134 | 2.89 | 644; 31 | 335, 90, 76; 10.1 | 7.0 → 10.8 | 613; 0 |  | 1.7 → 2.9 |
| 3 times | 2 | 9.3 → 13.0 | 29 → 54 | 1.86 | 697; 39 | 383, 360, 7; 12.7 | 8.0 → 12.7 | 683; 0 |  | 0.5 → 0.6 |
| 3 times | 3 | 8.0 → 12.3 | 165 → 176 | 1.07 | 669; 29 | 320, 377, 53; 9.4 | 7.1 → 11.4 | 647; 0 |  | 3.2 → 3.1 |
| 10 times | 1 | 9.1 → 11.1 | 24 → 32 | 1.29 | 829; 47 | 478, 2022, 0; 15.9 | 7.6 → 12.5 | 791; 0 |  | 1.0 → 0.8 |
| 10 times | 2 | 11.3 → 15.1 | 28 → 45 | 1.61 | 605; 34 | 365, 2110, 25; 11.1 | 7.9 → 12.4 | 580; 0 |  | 1.0 → 1.1 |
| 10 times | 3 | 6.2 → 9.0 | 15 → 28 | 1.93 | 954; 50 | 540, 1960, 0; 16.6 | 7.0 → 11.9 | 920; 0 |  | 0.6 → 0.5 |
| 10 times, 30 records | 1 | 9.3 → 10.2 | 23 → 25 | 1.10 | 1,072; 1 | 541, 1952, 7; 19.8 | 7.8 → 13.1 | 999; 0 |  | 1.1 → 0.5 |
| 10 times, 30 records | 2 | 9.6 → 12.0 | 60 → 49 | 0.82 | 942; 1 | 448, 2020, 32; 18.3 | 7.8 → 12.8 | 876; 0 |  | 0.4 → 0.6 |
| 10 times, 30 records | 3 | 8.0 → 11.4 | 159 → 189 | 1.19 | 1,159; 1 | 569, 1586, 345; 21.8 | 7.2 → 12.3 | 1,063; 0 |  | 3.3 → 3.2 |

### With an object store

MinIO ran on one machine for each set, with 30 ms added, and `local_retention_ms` was 10000. That machine's link probably limits the misses.

| Run | Set | p50, ms | p99 of each phase, ms | p99 ratio | Replay; appends, MB/s | Tasks done, refused, failed; a second | Storage cores | Sent, MB/s; calls a second | Hits, % | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold | 7 | 8.6 → 9.7 | 170 → 118 | 0.69 | 427; 23 | 250, 0, 0; 7.6 | 5.8 → 7.2 | 36; 2,675 | 67 | 1.8 → 1.4 |
| Cold | 7 | 8.2 → 9.3 | 19 → 47 | 2.44 | 392; 20 | 230, 20, 0; 6.6 | 5.9 → 7.2 | 33; 2,494 | 36 | 0.4 → 0.7 |
| Cold | 8 | 13.1 → 14.1 | 42 → 48 | 1.14 | 361; 18 | 221, 29, 0; 5.8 | 6.2 → 7.4 | 31; 2,339 | 56 | 1.0 → 1.0 |
| Cold | 8 | 12.3 → 15.6 | 37 → 48 | 1.32 | 248; 11 | 163, 87, 0; 3.6 | 6.2 → 7.3 | 25; 1,648 | 19 | 0.7 → 0.8 |
| A quarter | 7 | 7.0 → 8.8 | 21 → 24 | 1.16 | 261; 14 | 142, 108, 0; 4.7 | 5.7 → 6.7 | 33; 1,944 | 4 | 0.7 → 0.3 |
| A quarter | 7 | 8.9 → 9.7 | 24 → 58 | 2.45 | 273; 15 | 146, 104, 0; 4.9 | 5.7 → 6.9 | 33; 2,136 | 16 | 0.4 → 1.1 |
| A quarter | 8 | 13.5 → 13.9 | 52 → 77 | 1.49 | 207; 11 | 110, 134, 6; 3.8 | 6.2 → 7.3 | 30; 1,994 | 3 | 1.0 → 1.2 |
| A quarter | 8 | 12.2 → 12.8 | 72 → 49 | 0.68 | 205; 10 | 102, 148, 0; 3.5 | 6.0 → 7.3 | 29; 2,015 | 14 | 1.7 → 0.9 |

New clusters with and without a store took turns, with `--agents 0 --history-mb 0 --warmup-s 33 --phase-s 30`. The first three values are of set 7, and the others of set 8.

| Store | p50, ms | p99, ms | Storage cores | Stolen |
| --- | --- | --- | --- | --- |
| None | 8.4, 7.1, 8.0, 10.0, 9.7, 8.4 | 23, 42, 68, 35, 29, 35 | 5.6, 5.6, 5.6, 6.0, 5.8, 5.8 | 0.6, 0.7, 1.1, 0.9, 0.7, 0.7 |
| MinIO | 7.9, 7.5, 8.1, 10.6, 9.9, 8.2 | 23, 46, 103, 31, 29, 23 | 5.6, 5.7, 5.8, 6.1, 6.0, 6.0 | 0.2, 0.5, 1.3, 0.4, 0.5, 0.3 |

## Not measured

Five times the demand, production at 25 MB/s a node, TLS, and builds without single isolation mechanisms.
