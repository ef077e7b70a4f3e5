# Where the time goes in the main job

**This is not the full size.** No separate machines were available. It is `freight` on 60 storage processes and 2 replay processes of one otherwise idle virtual machine, with 32 AMD EPYC vCPUs and one virtual disk.
It has all 2,000 partitions, 400 groups and 3,000 agents, but a hundredth of the bytes: 15 MB/s instead of 1.5 GB/s. A second run raised that to 100 MB/s.
[Sixty machines](sixty-machines.md) has the only run at the full rate, without such a breakdown.

```sh
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release
PYTHONPATH=tests python benchmarks/measure_time.py target/release/forklog --ingest-mb-s 15
```

Each figure is from one run of 15 s with agents, on the code of `898deca9`, which still had the [pause of followers](../bugs/replication/follower-lags-on-saturated-links.md).
The client is the built-in one: librdkafka needs 24,000 threads for 400 consumers of 60 nodes, and could not create them. No check failed in either run.

The job never ends, so a "machine that has finished" is a node's mean time for an append. The columns of nodes have the median node, the one at the 90th percentile, and the last.

| | 15 MB/s | 100 MB/s offered, 73 taken |
| --- | --- | --- |
| **The limit:** one synced write of 4 KiB and two loopback round trips on the idle host, p50; p99 | 0.10 ms; 0.23 ms | The same |
| **Delivery** without agents, p50; p99 | 3.0 ms; 10.3 ms | 80 ms; 248 ms |
| Delivery with agents | 6.4 ms; 17.7 ms | 2.8 s; 17 s |
| Its first phase, until the send | 0.0 ms; 1.4 ms | 0.2 ms; 441 ms |
| Until the acknowledgement | 6.4 ms; 17.7 ms | 3.5 s; 18 s |
| **An agent's** creation of a narrow fork | 7.0 ms; 62 ms | 162 ms; 516 ms |
| Until that fork's first record | 17 ms; 131 ms | 187 ms; 4.3 s |
| Its whole task | 0.65 s; 1.9 s | None ended |
| Tasks done; refused, of 124 | 124; 0 | 0; 60 |
| **Nodes:** mean append, ms | 4.9, 5.0, 5.2 | 1,095, 2,023, 3,684 |
| Mean WAL sync, ms | 2.2, 2.3, 2.3 | 192, 256, 293 |
| On disk: time in a WAL sync, % | 80, 85, 89 | 57, 87, 95 |
| Computing: user time, % of a core | 21, 25, 43 | 13, 16, 31 |
| Sending and other system calls: kernel time, % of a core | 7, 9, 13 | 5, 6, 10 |
| Waiting for a core: production's, replication's and the links' threads, the sum of their medians, % of the time | 20 | 8 |
| Running: the same threads | 24 | 9 |
| **The host:** cores of storage nodes; replay nodes; generators | 17.5; 2.2; 4.2 | 11.2; 1.5; 4.6 |
| Cores that the hypervisor took | 0.0 | 5.8 |

The limit counts the client's round trip, the leader's to a follower, and that follower's write, beside which the leader writes. The consumer's response travels beside the producer's.
It is for one append alone: the disk's limit for 60 concurrent writers was not measured. The threads' times are from `schedstat`, and the syncs from the nodes' metrics. Kernel time is not divided between sockets and files.

**At 15 MB/s the nodes wait for the disk.** Delivery takes 60 times the limit. A WAL is in a sync for four fifths of the time, and a sync takes 2.2 ms, 40 times the idle write, since 60 WALs
send about 22,000 a second to one disk. An append probably waits for the rest of one sync and then for its own, which would explain 3.3 to 4.4 of its 4.9 ms. A thread also waits for a core almost as long as it runs.

**There is no tail among the nodes.** The last is 5% behind the one at 90%. It had less work than the median (172 appends a second against 211) and the same syncs, and its cause is not traced. The busiest node had four times the median's appends, and was not last.

**At 100 MB/s with agents the host is past its limit.** Syncs take 190 ms, while the nodes use fewer cores than before and the hypervisor takes six. The last node was in a sync for 91% of the time. So it waited for the disk,
and not for more work. Agents were refused, and production still fell behind. Whether the virtual disk or the hypervisor was the cause is not separated.

**What this does not show.** The shared disk dominates both runs, and separate machines do not share one. Any change for speed first needs this table on such machines.
