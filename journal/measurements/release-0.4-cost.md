# The cost of release 0.4

Does `forklog bench --profile freight` take more server CPU on `e2b034e` than on `3f24e86` (0.3.0), and does it serve agents worse?

With 450 MB a node, no. Median CPU is 2 to 5% lower, and both commits finish every task. Three figures are worse: a controller voter has 4 to 7 MiB
more outside its caches, a run on six nodes takes 2 to 4 s longer outside its phases, and the fork creation rate may be lower.

## Method

Release builds ran alternately, in the order of the tables, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Each commit used its own generator.

```sh
ulimit -n "$(ulimit -Hn)"
F="forklog bench --profile freight --data-dir data --history-mb 4000 --json
   --warmup-s 4 --phase-s 12 --ramp-s 4 --drain-s 6 --set production_threads=1 --set memory_limit_mb=450"
$F --set fork_threads=2
$F --set fork_threads=4 --replay-nodes 2 --producer-scope process
forklog bench forks --only rate --rate-forks 30000 --data-dir data --json --set production_threads=1 --set fork_threads=2
```

450 MB is what the profile gives a node with its whole history of 10.8 GB. With 4 GB, more replays can hit the caches. A script read each storage node's `/metrics` about once a second.

No run had a failed check, a production error, an agent error or a refusal, and no sample had `forklog_memory_exhausted`. "a / b" is without and with agents.
Latencies are in ms. "Creation" is p50 and p99 for a fork of one partition. "Work limit" is the lowest `forklog_fork_work_limit`, in millions.

## Six nodes

| Commit | Cores | Delivery p50 | Delivery p99 | Replay, MB/s | Tasks done of 100 | Creation | Work limit | Stolen cores | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3f24e86` | 6.37 / 9.26 | 2.2 / 3.0 | 4.5 / 7.7 | 436 | 100 | 3.2, 10.8 | 185 | 0.02 / 0.04 | 69 |
| `e2b034e` | 6.61 / 9.30 | 2.6 / 3.7 | 7.0 / 9.0 | 435 | 100 | 3.6, 13.8 | 117 | 0.56 / 0.56 | 73 |
| `3f24e86` | 6.26 / 9.23 | 2.1 / 3.1 | 4.3 / 8.3 | 431 | 100 | 3.6, 8.2 | 178 | 0.01 / 0.03 | 70 |
| `e2b034e` | 6.12 / 8.82 | 2.1 / 2.9 | 3.9 / 7.4 | 439 | 100 | 3.4, 7.5 | 214 | 0.01 / 0.01 | 74 |
| `3f24e86` | 6.61 / 9.58 | 2.2 / 3.4 | 4.6 / 8.5 | 440 | 100 | 3.5, 8.9 | 124 | 0.04 / 0.07 | 72 |
| `e2b034e` | 6.24 / 8.94 | 2.2 / 3.1 | 4.4 / 7.8 | 440 | 100 | 3.6, 7.3 | 192 | 0.04 / 0.04 | 74 |

The median cores fell from 6.37 / 9.26 to 6.24 / 8.94, by 2.0 and 3.5%. The ranges overlap, so this shows no gain. In the first pair, `e2b034e` cost more, while the host took CPU time.

## With two replay nodes

| Commit | Storage cores | Replay node cores | Delivery p50 | Delivery p99 | Replay, MB/s | Tasks done of 100 | Creation | Work limit | Stolen cores | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3f24e86` | 6.58 / 7.75 | 0.32 / 2.34 | 2.3 / 3.2 | 5.1 / 12.2 | 453 | 100 | 3.8, 9.4 | 116 | 0.03 / 0.04 | 81 |
| `e2b034e` | 6.31 / 7.59 | 0.28 / 2.22 | 2.2 / 3.3 | 4.9 / 9.5 | 453 | 100 | 3.8, 15.3 | 189 | 0.03 / 0.06 | 87 |
| `3f24e86` | 6.65 / 7.80 | 0.32 / 2.37 | 2.3 / 3.4 | 5.5 / 13.1 | 453 | 100 | 3.9, 13.9 | 91 | 0.03 / 0.07 | 79 |
| `e2b034e` | 6.59 / 7.57 | 0.29 / 2.15 | 2.4 / 3.3 | **58.0** / 10.8 | 453 | 100 | 3.7, 14.7 | 169 | 0.05 / 0.03 | 82 |
| `3f24e86` | 6.63 / 7.89 | 0.33 / 2.43 | 2.3 / 3.7 | 6.4 / 12.0 | 453 | 100 | 4.5, 16.3 | 113 | 0.03 / 0.14 | 86 |
| `e2b034e` | 6.33 / 7.58 | 0.29 / 2.23 | 2.2 / 3.4 | 4.9 / 15.2 | 453 | 100 | 4.2, 11.2 | 136 | 0.02 / 0.06 | 83 |

The median cores of all nodes fell from 6.96 / 10.17 to 6.62 / 9.81, by 4.9 and 3.5%, and the ranges do not overlap. The p99 of 58 ms came without agents and with little stolen time. Its cause is not traced.

## Fork creation rate

| Commit | Forks a second |
| --- | --- |
| `3f24e86` | 34,494, 34,660, 30,939 |
| `e2b034e` | Not run for lack of time, 28,936, 31,298 |

The two pairs differ by -17% and +1%. Each measurement lasts a second, so a loss is neither shown nor excluded.

## Runs in which every task was refused

An earlier comparison, on a noisy host and without `--set memory_limit_mb`, finished 66, 0 and 64% of the tasks on `3f24e86`, and 51, 0 and 0% on a build from before `e2b034e`.
In three of that build's six runs every task was refused, once with a p99 of 6 ms and no stolen time.

The likely cause is the memory limit. **This is inferred:** the refusals' messages were not available, and a planned run with that limit did not fit the time.

- The benchmark derives `memory_limit_mb` from the history alone. `--history-mb 4000` gives 166, for which a node enforces 256 MiB, but there are still 30,000 forks.
- The smallest caches then take 23.5 MiB. So a node reports exhausted memory once the rest passes 207 MiB, and until it falls to 194 MiB. More than 19 MiB of unflushed entries lower both.
- While any live node reports that, the controller refuses every creation with `POLICY_VIOLATION`. A refused task drops no fork, so the state can last. A backlog is a poor explanation, since nothing was replayed.

These are the sums of `forklog_memory_bytes` without `write_cache`, `replay_cache` and `freed_pages`, in MiB, about 2 s into the control phase. The first three nodes are taken to be the controller's voters.

| Cluster | Commit | First three nodes | Other nodes | Peak of all storage nodes with caches, MB |
| --- | --- | --- | --- | --- |
| Six nodes | `3f24e86` | 203, 200, 199 | 127, 125, 129 | 2,396 |
| | `e2b034e` | 210, 205, 206 | 130, 124, 125 | 2,394 |
| | `3f24e86` | 206, 201, 196 | 124, 124, 124 | 2,417 |
| | `e2b034e` | 208, 205, 204 | 128, 125, 126 | 2,404 |
| | `3f24e86` | 209, 200, 202 | 123, 121, 127 | 2,414 |
| | `e2b034e` | 205, 201, 204 | 124, 123, 121 | 2,401 |
| With replay nodes | `3f24e86` | 190, 193, 186 | 111, 116, 109 | 2,350 |
| | `e2b034e` | 194, 201, 201 | 113, 117, 115 | 2,368 |
| | `3f24e86` | 192, 187, 191 | 115, 104, 114 | 2,351 |
| | `e2b034e` | 198, 200, 196 | 118, 112, 108 | 2,341 |
| | `3f24e86` | 194, 192, 187 | 106, 107, 116 | 2,378 |
| | `e2b034e` | 198, 197, 194 | 110, 110, 118 | 2,349 |

On six nodes, the largest node of both commits is within 4 MiB of that threshold: above it in one run of `3f24e86`, and in two of `e2b034e`. Fragmentation may differ with smaller caches.

A voter's mean rose by 3.6 MiB on six nodes and by 7.4 MiB with replay nodes, or 120 to 260 bytes a fork. The other nodes' rose by 0.2 and 2.6 MiB.
Candidates are `ForkTree`, the larger leases with their second index, and each descriptor's `name_history`; none was measured alone.

To confirm the cause, run the first command without `--set memory_limit_mb` on `e2b034e`, and read `raw.measurements.fork_refusals.messages`.
