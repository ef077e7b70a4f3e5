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
