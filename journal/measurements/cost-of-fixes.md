# What the fixes after release 0.4 cost together

Release 0.4 (`bcbfd170`) and the fixes ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and one disk.
Each used its own generator. The measured code had the map lease of appends and the send window. It lacked the later corrections, which are those from
"Narrow three new rules that refused or kept too much" on, and the two to the send window's probes and the disk's account.

```sh
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --features librdkafka
PYTHONPATH=tests:python python benchmarks/measure_host.py target/release/forklog librdkafka-replay node-500 node-25000
```

| Load | Figure | Release 0.4 | With the fixes |
| --- | --- | --- | --- |
| `freight`, librdkafka, two replay nodes | p99 without agents, ms | 23.7, 14.6, 21.0 | 17.3, 15.1, 16.3 |
| | p99 with agents, ms | 39.7, 36.2, 94.7 | 42.7, 38.8, 40.4 |
| | Tasks done, of 100 | 100, 100, 100 | 100, 100, 100 |
| | Replay, MB/s | 435, 440, 424 | 445, 447, 453 |
| | The whole run, with the load of its history, s | 86, 86, 87 | 92, 92, 94 |
| 500 records a second a node | p99, ms | 2.3, 2.4, 2.7 | 2.3, 2.3, 2.4 |
| 25,000 records a second a node, 60 nodes | p50, ms | 5.1, 5.3, 6.4 | 5.2, 5.5, 6.0 |
| | p99, ms | 31.8, 22.6, 35.0 | 44.8, 37.5, 37.4 |
| | CPU a record, µs | 161, 160, 167 | 159, 160, 163 |

No `freight` run had a violation or a production error.

Two figures are worse in every run: the p99 at 25,000 records a second, and the duration of `freight`. Neither is traced. The
[send window](../bugs/replication/saturated-links.md) is the first suspect, since a burst waits a round trip for each doubling.
No fix was measured by itself, and neither peak throughput nor tmpfs was measured.

## The later fixes

The same method, on the code of "Record the memory scripts' peaks under a cgroup limit". It had the packed chunk summaries, the reservation of fetch sessions
and the [pause of followers](../bugs/replication/follower-lags-on-saturated-links.md), and lacked the corrections that follow that commit.

| Load | Figure | Release 0.4 | With the fixes |
| --- | --- | --- | --- |
| `freight`, librdkafka, two replay nodes | p99 without agents, ms | 27.1, 16.5, 17.8 | 14.9, 14.9, 14.5 |
| | p99 with agents, ms | 33.6, 28.9, 40.7 | 39.5, 40.1, 46.0 |
| | p50 with agents, ms | 12.8, 11.8, 14.7 | 14.3, 14.6, 15.1 |
| | Tasks done, of 100 | 100, 100, 100 | 100, 100, 100 |
| | Replay, MB/s | 447, 446, 443 | 440, 445, 440 |
| | The whole run, with the load of its history, s | 83, 83, 85 | 91, 87, 92 |
| 25,000 records a second a node, 60 nodes | p50, ms | 5.2, 4.9, 5.4 | 5.4, 5.7, 5.5 |
| | p99, ms | 32.2, 20.8, 22.6 | 26.4, 27.6, 19.6 |
| | CPU a record, µs | 161, 154, 161 | 163, 166, 167 |

No run had a violation or a production error. The p99 at 25,000 records a second is now within release 0.4's range. The p99 with agents is 5 to 11 ms higher in each pair,
although the ranges overlap, and `freight` still takes 4 to 8 s longer. Neither is traced.

## Release 0.5

The same method, on `77c6302d` ("Compare the empty copy with a dictionary"). It lacked the later correction "Count kafkajs's coordinator lookups for each branch".
Other tenants took about 4 cores during release 0.4's first run, and at most 0.2 during the others, so only the second and third pairs compare the releases.

| Load | Figure | Release 0.4 | Release 0.5 |
| --- | --- | --- | --- |
| `freight`, librdkafka, two replay nodes | p99 without agents, ms | 29.7, 15.9, 17.1 | 17.2, 15.6, 15.5 |
| | p99 with agents, ms | 73.9, 36.4, 42.7 | 46.1, 46.0, 39.6 |
| | p50 with agents, ms | 24.0, 14.0, 15.7 | 14.7, 15.5, 14.8 |
| | Tasks done, of 100 | 52, 100, 100 | 100, 100, 100 |
| | Replay, MB/s | 264, 440, 446 | 438, 436, 433 |
| | p99 of a fork's creation, ms | 392, 110, 171 | 128, 72, 192 |
| | p99 to a fork's first record, ms | 3,181, 359, 407 | 533, 451, 428 |
| | The servers' CPU with agents, cores | 8.7, 10.0, 9.8 | 10.2, 10.1, 10.2 |
| | Violations and production errors | 0, 0, 0 | 0, 0, 0 |
| | The whole run, with the load of its history, s | 90, 84, 84 | 97, 94, 94 |
| 25,000 records a second a node, 60 nodes | p50, ms | 11.3, 5.5, 5.7 | 5.2, 5.7, 5.5 |
| | p99, ms | 29.9, 22.9, 22.3 | 23.8, 24.3, 29.2 |
| | CPU a record, µs | 162, 159, 162 | 163, 168, 162 |
| | The whole run, s | 13, 12, 12 | 13, 12, 12 |
| Both loads, with the generator | CPU time, s | 1,691, 1,688, 1,684 | 1,855, 1,786, 1,818 |

These figures are worse in every run of 0.5 than in both undisturbed runs of 0.4:

- `freight` takes 10 to 13 s longer (12 to 15%), and both loads together take 6 to 10% more CPU time.
- The p99 at 25,000 records a second is 23.8 to 29.2 ms, against 22.3 and 22.9. That is within the range of 0.4's earlier runs above.
- The p99 to a fork's first record is 428 to 533 ms, against 359 and 407.
- Replay is up to 3% slower, and the servers use up to 4% more CPU with agents.

The p99 with agents is 10 ms higher in the second pair and 3 ms lower in the third. Its median was also higher in the previous measurement.
None of these differences is traced, and two undisturbed pairs cannot separate the small ones from noise. No other load was measured.

## Release 0.5 with its last fixes

The same method, on `199502d4` ("Refuse a kafkajs commit after an addition that a former coordinator can have refused"), with only the row `librdkafka-replay` and no warm-up run.
For both releases, `measure_host.py` was edited to also print the report's `records_checked` and its count of `agent_errors`. The table has every run, in order.

| `freight`, librdkafka, two replay nodes | Release 0.4 | Release 0.5 |
| --- | --- | --- |
| p99 without agents, ms | 20.2, 19.6, 16.8 | 18.1, 30.2, 17.6 |
| p99 with agents, ms | 65.5, 45.7, 36.3 | 39.7, 52.5, 46.9 |
| p50 with agents, ms | 20.0, 16.2, 13.5 | 15.1, 17.1, 16.6 |
| Tasks done, of 100 | 84, 99, 82 | 100, 99, 100 |
| Tasks refused | 0, 0, 0 | 0, 0, 0 |
| Agent errors | 16, 1, 18 | 0, 1, 0 |
| Violations and production errors | 0, 0, 0 | 0, 0, 0 |
| Records checked | 9,235,524; 9,226,536; 9,229,525 | 9,283,529; 9,226,531; 9,283,530 |
| Replay, MB/s | 444, 433, 448 | 426, 434, 436 |
| p99 of a fork's creation, ms | 146, 171, 50 | 323, 78, 168 |
| p99 to a fork's first record, ms | 372, 387, 282 | 392, 557, 480 |
| The servers' CPU with agents, cores | 9.0, 9.8, 10.0 | 10.1, 10.0, 10.1 |
| Cores that other tenants took, with agents | 0.1, 0.5, 0.1 | 0.1, 0.4, 0.1 |
| The whole run, with the load of its history, s | 86, 87, 86 | 98, 95, 97 |
| CPU time with the generator, s | 1,534, 1,514, 1,527 | 1,683, 1,600, 1,616 |

In every run, each consumer group checked every acknowledged production record, and no check failed. A task that fails does not finish its own reads and checks, so only
0.5's first and third runs also checked every record of every task. The messages of the agent errors were not kept, so **the cause of the failed tasks is unknown**, for 0.5's one as for 0.4's 35.
Release 0.4 finished every task in its eight undisturbed runs above, so these runs do not show that 0.5 finishes more.

- Worse in every run of 0.5 than in any of 0.4: the duration (8 to 12 s, or 9 to 15%, in each pair), the CPU time (6 to 10%), and the p99 to a fork's first record.
- The median p99 with agents is 46.9 ms against 45.7, within 0.4's range. It is 26 ms lower in the first pair, and 7 and 11 ms higher in the others.
- The worst run of 0.5 is the second, with a p99 of 30.2 ms without agents and 52.5 ms with them, and the failed task. The worst p99 of a fork's creation is also of 0.5.

None of these differences is traced. The load of 25,000 records a second a node was not repeated.
