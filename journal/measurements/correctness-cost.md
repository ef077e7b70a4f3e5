# The CPU cost of the correctness fixes

After release 0.1 (`04265a5`), the hot path gained a digest of each batch, clock reads for each response, lease checks on the
boot clock and positions in fetch sessions. The limit for all of them was 5% of the servers' CPU in `freight`.

On `39072e7`, the control phase costs 3.0% more than on 0.1. The agents' phase costs 2.7 to 3.0% more in the three pairs with
similar replay, and 6.7% more by the medians of all six, because 0.1 replayed less in the other three.

## Method

Release builds ran alternately, in the order of the tables, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. Each
table had a new machine.

```sh
forklog bench --profile freight --data-dir DIRECTORY --history-mb 4000 \
    --warmup-s 6 --control-s 20 --phase-s 30 --ramp-s 5 --drain-s 10 --json
```

Each run checked 17.5 to 20.8 million records, and none had a failed check or a production error. The only task error was a task
unfinished at the end of the drain. Latencies are p50 and p99 in ms. "Creation" is of a fork of one partition. "Stolen" is the
CPU time that the host took, in seconds.

## First measurement

| Commit | Control cores | Agents' cores | Control delivery | Agents' delivery | Replay, MB/s | Tasks, % | Creation | Memory, MB | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `04265a5` | 5.95 | 8.08 | 2.1, 4.1 | 3.4, 17.6 | 339 | 82 | 3.9, 13.6 | 1,363 | 9 |
| `e0de172` | 6.24 | 9.29 | 2.2, 5.8 | 3.0, 8.1 | 452 | 100 | 4.1, 8.8 | 1,376 | 2 |
| `04265a5` | 5.81 | 8.97 | 2.1, 5.2 | 2.9, 7.2 | 453 | 100 | 3.0, 6.7 | 1,337 | 1 |
| `e0de172` | 6.11 | 9.39 | 2.1, 4.5 | 3.0, 7.1 | 456 | 100 | 4.1, 8.5 | 1,370 | 1 |
| `04265a5` | 5.58 | 8.58 | 2.0, 7.1 | 2.7, 6.8 | 453 | 100 | 3.1, 7.1 | 1,332 | 1 |
| `e0de172` | 5.91 | 8.29 | 2.1, 4.3 | 3.5, 17.0 | 327 | 71 | 5.3, 18.2 | 1,364 | 1 |

The control phase cost 4.9, 5.0 and 6.0% more. In the runs with full replay, the agents' phase cost 6.4% more, and the median
creation took 1.1 ms longer.

## Causes

`perf record -F 999` sampled the servers of 0.1 and of a build from shortly before `e0de172` for 10 s of the control phase. Both ran at
once on a busy machine, and gave 31,899 and 33,534 samples.

| Function | 0.1 | New |
| --- | --- | --- |
| Receiving from `mpsc` channels (`Rx::pop`, `Rx::recv`) | 580 | 1,130 |
| `Log::append`, with deduplication and `OpenChunk::push` | 649 | 916 |
| `FetchSession::update` and `find_or_add_topic` | 428 | 558 |
| `clock_gettime` and `get_catalog_time` | 59 | 154 |
| `check_discovery` and `check_metadata_age` | 0 | 93 |
| `xxh3_64_long_default` | 0 | 29 |

The digest and the clock reads were the first suspects, and both are small. The largest increase, 1.7% of all samples, came with the
channel that tells a connection about [lost logs](../decisions/reused-names.md). It is almost always empty, but each fetch polled it several
times. The samples lie on the first instructions of `Rx::pop`, which suggests cache misses.

## Changes

`96bad52` polls that channel only when a counter of the node shows a send, or when the waker has changed. It also removes two
costs that 0.1 had: polling an empty request pipeline, and a hash lookup of a session's only topic. In a second profile,
`Rx::pop` had 1.4% of the samples on 0.1, 2.7% before the change and 1.5% after it. The pipeline's `poll_next` fell from 0.9 to
0.7%, and `find_or_add_topic` from 0.5 to 0.2%. The totals of these concurrent profiles differed by up to a third, with the changed
build highest, so only their shares are used.

`debc28e` removes the [controller read after each creation](../testing/path-agreement.md#a-fork-created-while-retention-advances). The
commit's response says whether the forks have the proposed start offsets, and the read follows only if they do not.

Not measured: fat LTO with one code generation unit, which would lengthen every release build, and cached clock reads, which
could save about 0.3%.

## Second measurement

| Commit | Control cores | Agents' cores | Control delivery | Agents' delivery | Replay, MB/s | Tasks, % | Creation | Memory, MB | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `04265a5` | 5.90 | 8.42 | 2.1, 3.8 | 3.2, 17.7 | 373 | 100 | 3.5, 9.8 | 1,367 | 1 |
| `39072e7` | 6.10 | 9.36 | 2.1, 4.3 | 3.3, 8.6 | 430 | 100 | 3.5, 7.4 | 1,358 | 13 |
| `04265a5` | 5.99 | 9.06 | 2.2, 4.0 | 3.3, 8.1 | 442 | 100 | 3.4, 8.7 | 1,341 | 16 |
| `39072e7` | 6.09 | 9.32 | 2.2, 5.3 | 3.4, 7.8 | 433 | 100 | 3.4, 7.9 | 1,374 | 15 |
| `04265a5` | 5.78 | 8.98 | 2.1, 5.3 | 2.9, 7.1 | 452 | 100 | 3.0, 8.3 | 1,338 | 2 |
| `39072e7` | 6.01 | 9.22 | 2.2, 6.0 | 3.2, 10.1 | 446 | 100 | 3.4, 9.1 | 1,358 | 3 |
| `04265a5` | 5.85 | 8.84 | 2.2, 6.7 | 3.5, 8.3 | 417 | 100 | 3.6, 8.1 | 1,345 | 32 |
| `39072e7` | 6.15 | 9.10 | 2.3, 6.1 | 3.6, 9.4 | 398 | 95 | 3.8, 7.3 | 1,369 | 49 |
| `04265a5` | 6.01 | 8.29 | 2.3, 5.9 | 3.4, 14.7 | 335 | 62 | 3.8, 11.2 | 1,340 | 17 |
| `39072e7` | 6.28 | 9.20 | 2.3, 6.1 | 3.6, 9.1 | 395 | 100 | 3.7, 9.4 | 1,371 | 33 |
| `04265a5` | 5.94 | 7.88 | 2.3, 5.3 | 3.4, 17.3 | 288 | 47 | 3.9, 27.9 | 1,357 | 34 |
| `39072e7` | 6.09 | 8.96 | 2.3, 6.3 | 3.6, 8.8 | 398 | 100 | 4.0, 8.9 | 1,365 | 39 |

The control phases do equal work. Their medians are 5.92 and 6.09 cores, and the pairs differ by 1.7 to 5.0%.

The agents' phases do not, because nodes slow the agents when production is delayed. In pairs 1, 5 and 6, release 0.1 had a p99 of
15 to 18 ms and replayed 13 to 28% less than `39072e7`, which used 11 to 14% more CPU there. One run of `e0de172` was slowed in the same
way, so this shows no improvement; its cause was not investigated. In pairs 2 to 4, `39072e7` replayed 1 to 5% less than 0.1, so
their 2.7 to 3.0% slightly understate the cost.

The median creation takes 3.6 ms on both commits.
