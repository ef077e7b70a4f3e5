# Retention at scale

**Problem.** Retention must pass 30,000 live forks without taking a byte that they read, without leaking
disk or memory, and without stalling production when thousands of forks come or go at once.

**Result.** Creation does not depend on history, depth costs nothing, 300,000 forks work, and disk and memory are freed
after a drop. The first two soaks had no steady state, because [a backlog of fork appends sustained itself](#why-a-node-never-caught-up). [Forks at scale](earlier-forks-at-scale.md) has the current figures. Those below are of the first
round, which led to [the memory limit](../decisions/memory-limit.md) and [the backlog's trigger](../decisions/fork-append-backlog.md); later rounds are at the end.

## The workload

| Choice | Reason |
| --- | --- |
| Only idle forks inherit the preloaded history, and each task replays one | Sixty seconds of live traffic give a task a few MB. This keeps `freight`'s 450 MB/s of cold replay, all from prefixes that only pins keep. |
| A task replays its agent's previous fork again | Six minutes have passed by then, so retention has passed the prefix. Its digest must equal that of the first replay, which was compared with the topic. |
| A parent is never itself nested | With unlimited chains, about 600 / 3^k forks of all partitions pin data from k rounds ago, and disk grows for about 30 minutes (computed, not measured). With one level it is steady after 14. |

The benchmark had two defects of its own, both after stalls:

- It reported 17 failed checks in event run 2 because it compared a fork with the topic after retention had
  rightly passed the topic's copy. That is now a failed task, unless the retention margin had not ended.
- An agent whose fork expired during a stall failed all its later tasks. It now abandons that fork. The runs
  below predate this fix.

## Machines

Virtual machines with AMD EPYC cores and 4 GiB a core. Their speed differs by up to a factor of 2, and
changes with their neighbors' load. The network is tunneled, with a round trip of about 2 ms, and takes
about 1.3 cores of each busy server. So only ratios compare with the latency goals, which are for one host.

| Cluster | Servers | Load generators | Used for |
| --- | --- | --- | --- |
| A | 6 of 8 cores | 3 of 8 cores | The 30-minute soak, event run 1 |
| B | 6 of 6 cores | 2 of 8 cores | 30,000 forks with tails, event runs 2 and 3 |
| C | 6 of 4 cores | 2 of 6 cores | The soak's control, without forks |
| Single | 3 processes on one machine of 8 cores | The same machine | `bench forks` |

Servers of A, B and C have `memory_limit_mb=512`; the page cache is not limited. Figures are of commit
`6f37dee` unless another is named. Each generator of those clusters runs this, with the flags of the section:

```sh
forklog bench --profile freight --bootstrap-server server-1:9092 --start-at TIME \
    --worker-count COUNT --worker-index INDEX --json FLAGS    # worker 0 also has --metrics-urls
```

## Fork creation and depth

`forklog bench forks --only depth,history,width,rate`, three runs, without production load.

| Figure | Runs | Goal | Met |
| --- | --- | --- | --- |
| Creation with 1 MB of history, p50 ms | 1.72, 1.99, 2.31 | | |
| Creation with 5 GB of history, p50 ms | 1.71, 1.99, 1.94 | As with 1 MB | Yes |
| The same two, p99 ms | 2.51, 2.95, 4.20 and 2.47, 2.98, 4.99 | Equal | Yes |
| Written by all nodes for each fork, 1 MB, KB | 25.1, 21.3, 21.9 | | |
| Written by all nodes for each fork, 5 GB, KB | 25.0, 27.2, 27.2 | As with 1 MB | 1.0 to 1.3x for 5,000x the history |
| One partition of 2,000, p50 ms | 1.61, 1.73, 2.18 | 1, under load | No |
| One partition of 2,000, p99 ms | 2.26, 2.75, 3.71 | 5, under load | Without load |
| 2,000 partitions, p99 ms | 4.42, 5.01, 6.12 | 10, under load | Without load |
| 2,000 partitions by timestamp, p99 ms | 6.39, 6.98, 7.51 | 25, under load | Without load |
| Pipelined creations a second | 33,025, 26,778, 33,885 | 40,000 | No |
| Read at depth 1, MB/s | 1,040, 906, 834 | | |
| Read at depth 64, MB/s | 1,128, 884, 917 | Within 1.05x of depth 1 | Yes: 0.92, 1.02, 0.91x the time |
| Read at depth 1,000, MB/s | 931, 837, 807 | Works | Yes |

Written bytes are those of the whole processes, in 4 KB blocks; variants with equal history differ as much
(15 to 25 KB). One run of `5b093bb` had depth 64 at 1.14x, and three of `fb3f50c` had 1.00 to 1.04x.

## Idle forks

`forklog bench forks --only idle --idle-forks N`. Every fork inherits all 2,000 partitions, and retention has
passed its prefix. All three nodes are controller voters. One run each.

| Figure | 30,000 forks | 300,000 forks | Goal |
| --- | --- | --- | --- |
| Largest node without forks, MB | 266 | 257 | |
| Largest node with them, MB | 319 | 536 | 300 for 30,000: the forks add 53, but the process is above it |
| Largest node after the drop, MB | 272 | 290 | |
| Cores of three nodes, without forks | 0.12 | 0.10 | |
| The same in the 5 s after retention passed | 0.32 | 1.17 | |
| The same later | Not measured | 0.17 | No idle CPU |
| Creating all, s | 9.9 | 112 | |
| Dropping all, s | 6.8 | 83 | |
| Last drop to no fork-held disk, s | 1.8 | 1.5 | 30: met |
| Restart after SIGKILL until `/readyz`, s | Not measured | 3.1, 3.1, 3.3 | |

The restarts and the later CPU are from a second run that left its forks in a `forklog dev` cluster.

## 3,000 active and 27,000 idle forks

Cluster B, `--history-mb 1000 --replay-mb 2 --forks-per-minute 1000 --abandon-share 0 --phase-s 600`. The
generators were killed after 195 s, and `retention.ms` was set to 10 s. That left 30,428 forks and 36 GB that
only they held. A fifth of the active forks had written up to 3,000 keyed records across all partitions.

| Figure | Measured | Goal | Met |
| --- | --- | --- | --- |
| Idle cores a node | 0.04 to 0.06; without forks 0.04 to 0.06 | No idle CPU | Yes |
| Resident memory of a voter after the load, MB | 968 to 1,088 | 300 | No |
| The same after its restart, with all forks, MB | 280, 317 | 300 | About |
| Restart after SIGKILL until `/readyz`, s | Voters 2.6 and 3.1; another node 1.9 | | |
| `fork usage`, s | 1.7 | | |
| Last drop to no fork-held disk, s | 3.5; `du` followed within 7 | 30 | Yes |
| `du` of a node afterwards, MB | 106 to 146 | | |
| Resident memory 3 minutes later, of nodes that were not restarted, MB | 854 to 903 | That of a run without forks, about 330 | No |

## A burst of 3,000 creations and a drop of 30,000 forks

`--retention-ms 60000 --history-mb 3000 --replay-mb 20 --burst-forks 3000 --drop-idle-forks true
--sample-interval-s 1`, with `--phase-s 180` in runs 1 and 2, and 1,200 in run 3.

| Figure | Run 1, `5b093bb` | Run 2 | Run 3, `43b567e` |
| --- | --- | --- | --- |
| Delivery p99 without and with agents, ms | 25, 30 | 41, 74 | 50, 66 |
| Worst 5 s without and with agents, ms | 39, 42 | 44, 138 | 85, 238 |
| 5 s p99 at the burst: median of the 30 s before; the next three, ms | 26; 42, 29, 26 | 98; 124, 88, 76 | 96; 79, 108, 58 |
| The same at the drop, ms | 31; 34, 29, 31 | 72; 83, 45, 54 | 57; 66, 33, 40 |
| Burst complete after, s | 0.9 | 1.2 | 0.9 |
| Forks dropped | 30,000 | 30,000 | 30,000 |
| Half and all dropped after, s | 0.7, 1.4 | 0.7, 38.1 | 0.9, 142.1 |
| Start of the drop to freed disk, s | 5 | 41 | Hidden by other pins |
| Creation of one partition in tasks, p50 and p99 ms | 23, 67 | 31, 636 | 32, 220 |
| Tasks done, % | 100.0 | 89.6 | 88.6 |
| Production errors | 0 | 0 | 0 |
| Failed checks | 0 | 17 | 0 |

The goal is 10 ms, and 1.1x the control, in every interval. These machines miss the first without agents, and the
agents' ordinary load misses the second. An agent's drop waits for its replay of an idle fork, so a stalled replay
delays the last drop and the release. The failed checks whose messages were kept are the benchmark's defect.

## The 30-minute soak

Cluster A, `--retention-ms 60000 --history-mb 5400 --control-s 30 --phase-s 1800 --sample-interval-s 5`: all
of `freight`'s replay demand, on half of its history. Sums of six nodes; rates are since the previous row.

| Minute | `du`, GB | Used, GB | Fork-held, GB | Resident, MB | Largest node, MB | Descriptors | Cores | Fork fetches, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 18.4 | 18.0 | 15.0 | 3,020 | 543 | 6,499 |  |  |
| 3 | 38.7 | 38.1 | 34.1 | 4,672 | 871 | 6,486 | 8.5 | 444 |
| 6 | 59.2 | 58.3 | 54.4 | 5,040 | 923 | 6,553 | 8.2 | 446 |
| 9 | 71.0 | 69.7 | 65.8 | 5,491 | 1,003 | 6,670 | 9.0 | 479 |
| 12 | 80.4 | 79.0 | 75.1 | 5,996 | 1,100 | 10,014 | 9.6 | 404 |
| 15 | 83.4 | 81.7 | 77.9 | 6,385 | 1,294 | 12,503 | 9.6 | 324 |
| 18 | 84.0 | 82.3 | 78.3 | 6,513 | 1,396 | 9,988 | 9.5 | 381 |
| 21 | 81.3 | 79.9 | 75.8 | 6,401 | 1,322 | 6,562 | 9.2 | 420 |
| 24 | 72.2 | 71.1 | 66.9 | 6,303 | 1,253 | 7,913 | 8.7 | 250 |
| 27 | 56.7 | 55.6 | 51.7 | 5,956 | 1,244 | 9,658 | 9.1 | 226 |
| 30 | 51.6 | 50.6 | 46.8 | 5,733 | 1,133 | 4,906 | 8.2 | 291 |
| 31 | 2.1 | 1.6 | 0.1 | 4,741 | 891 | 411 | 2.4 | 12 |
| 32 | 1.5 | 1.1 | 0.0 | 4,701 | 886 | 409 | 0.3 | 0 |
| 34 | 1.5 | 1.1 | 0.0 | 4,697 | 886 | 409 | 0.3 | 0 |

The agents drop their forks at minute 30.2, and production stops.

| Figure | Measured | Goal | Met |
| --- | --- | --- | --- |
| Disk | Rises as designed, stays at 80 to 84 GB from minute 12 to 21, then falls with the load | Flat | No growth, but flat for only 9 minutes |
| Memory | 6.0 to 6.5 GB from minute 12 to 27 | Flat | Yes, at twice the limit |
| Descriptors | 6,500, and up to 12,500 while tasks backed up | Flat | No; they follow the connections and do not leak |
| Tasks done | 9,420 of 15,000 | 99% | No |
| Replay | 379 MB/s | 450 | No; met until minute 10 |
| Delivery p99, without and with agents | 16 and 67 ms | 1.1x | No |
| Delivery p99 of 5 s, median of each 3 minutes | 31, 22, 46, 52, 45, 37, 47, 48, 35, 41 ms | | |
| Worst 5 s | 6.7 s | | No |
| Creation of one partition, p50 and p99 | 26 and 596 ms | 1 and 5 | No |
| Creation of 2,000 partitions, p50 and p99 | 39 and 1,023 ms | p99 10 | No |
| `du` 4 minutes after the end | 1.5 GB | The control's 1.3 GB | Yes; used disk is 1.1 GB in both |
| Memory then | 4,697 MB | The control's 1,925 MB | No |
| Production errors | 0 | 0 | Yes |
| Failed checks, of 824 million records | 407 | 0 | No |

Tasks backed up from minute 10, their forks expired, and the load was lower from minute 20. The report keeps 30 of
the failed checks' messages. All are reads of the topic after retention had passed a stalled task's prefix, which
was a defect of the benchmark. The other 377 cannot be examined, so the run must be repeated.
Event run 3, with the corrected check, stalled in the same way and had no failed check in 281 million records.

The control on cluster C, with `--agents 0`:

| Minute | `du`, GB | Used, GB | Fork-held, GB | Resident, MB | Largest node, MB | Descriptors | Cores | Fork fetches, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 3.1 | 2.8 | 0.0 | 1,854 | 316 | 3,240 |  |  |
| 6 | 4.1 | 3.8 | 0.1 | 1,915 | 328 | 3,249 | 5.7 | 0 |
| 12 | 4.1 | 3.8 | 0.1 | 1,933 | 329 | 3,244 | 5.7 | 0 |
| 18 | 4.0 | 3.7 | 0.1 | 1,955 | 333 | 3,243 | 5.7 | 0 |
| 24 | 4.1 | 3.9 | 0.1 | 1,959 | 334 | 3,248 | 5.7 | 0 |
| 30 | 4.1 | 3.8 | 0.1 | 1,977 | 339 | 3,245 | 5.6 | 0 |
| 31 | 1.9 | 1.7 | 0.1 | 1,930 | 332 | 365 | 1.3 | 0 |
| 32 | 1.3 | 1.1 | 0.0 | 1,930 | 332 | 371 | 0.3 | 0 |
| 34 | 1.3 | 1.1 | 0.0 | 1,925 | 332 | 371 | 0.3 | 0 |

## What failed

**One slow machine stalled all agents.** In event run 2, one node's mean WAL sync was 0.71 ms against 0.25 to
0.48 ms. Its I/O scheduler held fork reads at the minimum depth of 1/64, and it refused 325,000 fork batches.
A fork of all partitions needs every node. `43b567e` lets the scheduler's baseline follow a latency that forks do
not cause, and doubles the append budget.

**Fork appends collapsed under backlog.** From minute 10 of the soak one node had a backlog and 16% steal time. It
acknowledged 0.5 MB/s of fork appends and refused 4,300 batches a second, while its production appends took
5.6 ms and half of its CPU was idle. The first guess was that the budget was too small for its commit latency;
that does not explain so low a rate. The source shows another cause: a fork was validated before the wait for
admission, and with churn a shard refuses a tail's first append if the validation is a few seconds old. So the
budget went to entries that were replicated and then refused. The node recovered after 8 minutes. `756087d`
validates again after the wait.

| 60 MB/s of fork appends offered to 3 nodes, one drop a second, builds alternating | Acknowledged, MB/s |
| --- | --- |
| `43b567e` | 17.9, 17.5, 17.6 |
| `756087d` | 23.4, 21.1, 21.1 |

The older build did not fall as low there as in the soak, so this confirms the diagnosis only in part. No long run
has the fix.

**The backlog's trigger is not known.** Steal time was a wrong guess, or not the whole cause: event run 3 backed up
at minute 12 too, on other machines, and again on node 5. Both times that node had 250 to 400 queued cold fork
reads at the maximum depth of 2, and read 2 to 4 times the bytes that it delivered. Candidates, not measured: small
chunks of live production and of tails make reads too numerous for that depth; or the controller's load, below.

**Fork fetches can saturate the network.** While the soak's backlog drained, one node sent 330 to 430 MB/s to
agents for a minute, and production's p99 rose to seconds. Only disk reads are paced. Agents also share the
generators' machines with production, and the two causes were not separated.

**Memory is not returned.** After load a node stays near twice `memory_limit_mb`, also without any fork or
data. A restart with the same forks needs 270 to 320 MB, so the metadata is not the cause. The caches' budgets
explain at most 360 MB. Huge pages were the first guess; disabling them saved about 250 MB of 1,050 in
otherwise similar runs. The remaining suspect is memory that the allocator keeps; there is no heap profile.

**The controller's leader grew from 1.55 to 2.2 cores** in the first 12 minutes of the soak. `perf` shows it
encoding pins: after each new pin table, every shard asks for the pins of each dropped fork, in all partitions.
It stops growing with the number of dropped parents.

**Drops are slow on few connections:** 3,600 to 4,400 a second on eight, since DeleteTopics is not pipelined.

## The second soak

`c5bc1ad` had no failed check in 820 million records, and flat memory. For the first 7 minutes no node had a backlog. Then:

| Minute | What happened | Change |
| --- | --- | --- |
| From 7 | One node lost 0.4 to 1.0 cores to its host, and its fork work was paced below the demand. When the loss ended at minute 18 it stayed behind, with 2,000 fork connections, a replay cache at its minimum of 13 MB, and twice as many bytes read as delivered. | Reads end at a block boundary. |
| 7 to 22 | Disk grew at the ingest rate. It looked like a leak, but `fork list` showed 950 forks with 60 s leases that were 7 to 19 minutes old: waiting tasks kept them in use. | None |
| Throughout | Freed pages took the peaks 2 to 6% above the limit. | They are returned in 0.5 s instead of 2. A later 3-minute run with a backlog peaked at 97% of the limit. |
| 22 | `fork usage`, run to look at the disk, held a fork thread of the controller's leader for 45 s. It took 200 MB, and the requests that queued meanwhile 650 MB more. | It yields after each wide fork. Its memory is unchanged. |
| 22 to 25 | That node refused fork appends for memory, but after their timestamp lookups, so retries read 70 to 180 MB/s on each node for nothing. | The refusal comes first. |

The block boundary took the bytes read for each byte delivered from 1.11 to 1.01, in one 50 s run each with a 13 MB replay cache. So it is
not the whole factor of 2, whose cause is open. The candidates are fetches that time out after their reads, of which that node had 30 to 170 a
second, and index reads for cold tails, since its index cache was 1.6 MB.

Delivery p99 was in the hundreds of milliseconds from the first minute, and 46 to 71 ms in three shorter runs of earlier commits on the same
machines but one. The servers' mean append time was 4 to 11 ms. Another test of over 100 machines used the same tunneled network during this run only. Whether that or the
commit made the difference was not separated.

The requests that fork connections had read but not answered had a limit for each connection, and none for the node.
A node with a backlog had up to 160 MB more `other_heap` than its peers.

## Why a node never caught up

To reproduce it in four minutes, the soak's load ran on six 8-core servers, and for 90 s one node's fork threads shared one core with
12 busy loops of their priority. With `c0531a1`, that node was still behind two minutes later, although its work limit was 750 MB a second,
its disk queue was empty and its fork threads used 0.3 cores. It acknowledged 5.9 MB/s of fork appends and refused 200 batches a second.

So no hardware was the limit. The source shows what was: an append that had waited 200 ms was validated again at the controller, *while it
held* its part of the 256 KiB in flight. In a backlog every append has waited that long, so each held its part for a controller round as well as
a commit. `756087d` had introduced that, to fix the previous collapse. Clients then timed out after 10 s and sent their batches again.

| Change | Reason |
| --- | --- |
| Requests of over 32 KiB share 3% of the memory limit, and wait in their sockets (`c574205`) | It bounds the memory, and also the queue for appends, so that fewer wait 200 ms. |
| A fetch waits for memory for 4 of its 8 s (`c574205`) | Admitted just before the deadline, its reads were lost. |
| The replay cache keeps its indexes when it shrinks (`30f7685`) | A small chunk took three reads. |
| Appends are validated in a stage of 2 MiB, before the bytes in flight (`1718c4f`) | The cause. In the simulator, a backlog of 120 appends ends without a refusal only with it. |

| The slowed node, one run each | `c0531a1` | With the first three changes, and agents on their own machines | `6a1bbf7`, 6 cores, `memory_limit_mb=300` |
| --- | --- | --- | --- |
| Fork connections, before and 105 s after, from about 1,200 | 570, 1,150 | 550 after | 560, 1,080 |
| Refused batches a second, 30 s and 105 s after | 358, 168 | 2, 0 | 449, 18 |
| Highest sampled `other_heap`, MB | 211 | 119 | 107 |
| Peak resident memory, of the limit, MB | 537 of 537 | 518 of 537 | 296 of 315 |
| Tasks done, % | 79 | 95 | 80 |

The second build gave a fetch a new 8 s after its admission, which passes the 10 s timeout of our client. The changes were not measured one
by one on machines. The third node stayed within its memory but had not caught up at the end: its work limit was 50 to 160 MB a second, about the demand.

A stalled sender must not keep request memory, so it loses its connection while others wait. The scenario for that found that a
turn on credit did not pass a backlog whose virtual time was still 0 (`8e066d3`).

## `fork usage`

| Option | Assessment |
| --- | --- |
| Send the pins to each shard's leader | 12 million ranges over the network. Not measured. |
| Take the shards one at a time, and visit only each fork's rows in that shard | Chosen. With 30,000 forks and 85 GB used it took 3.6 s under the soak's load, `other_heap` rose by about 10 MB, and no request failed. Before, it took 45 s and 200 MB. |

## The third soak

It was stopped in minute 21. Disk was level from minute 15, and no node had a backlog. From minute 17 the machine of the
controller's leader lost 3 to 4 of its 8 cores to its host, and did not get them back. Its production appends took 25 ms, so it
paced forks to the minimum. `other_heap` stayed at 130 to 150 MB with 1,200 fork connections, but both caches were at their minimum, the node refused fork
appends, and its peak was 550 MB of 537. That peak came with bursts of responses, and with up to 67 MB of freed pages.

`6a1bbf7` gives responses a third of their budget in that state, and returns freed pages at once above 90% of the limit. Counting freed pages as
used was rejected: eviction frees pages too, so the caches would shrink without end (not measured). It also covers a peak of 436 MB of 419 during
a preload, when the write cache kept 70 MB beyond its budget for a follower and the replay cache did not shrink for it; that was not measured again.

The run was repeated with the same build and another machine. [Forks at scale](earlier-forks-at-scale.md#the-30-minute-soak) has it.
