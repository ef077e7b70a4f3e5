# Release 0.3.0 against its rooflines

These runs of `3f24e86` ask where delivery latency and replay cost come from, and whether faster code or a different design would lower them.

## Separate machines: forklog against a bare relay

Twelve servers and eight generators, each of 6 vCPUs, on a tunnelled network with a round trip of 1.5 ms. 32 producers write 1,000-byte records
uniformly, with a fan-out of 4 and no agents. There are 2,000 partitions in the first row, and 400 in the others. The systems took turns, with
phases of 10 s. "Coalesced" is the relay with two fixed followers for each node, a tick of 1 ms, and 5 ms between a consumer's responses.
Those three were measured only together. No run lost a record.

| MB/s a node | forklog, built-in client | forklog, librdkafka | Relay | Coalesced relay |
| --- | --- | --- | --- | --- |
| 2.5: p99, ms | 15, 15, 16 | 23, 28, 18 | 14, 25, 14 | 13, 14, 15 |
| 10: p99 | 56, 47, 33 | 96, 90 | 33, 38, 33 | **23, 24, 19** |
| 25: p99 | 57, 53, 56 | Not run | 61, 66, 82 | **47, 29, 29** |
| p50 at 2.5; 10; 25 | 7; 18; 25 | 9; 24 | 8; 17; 23 | 8; 13; 15 |

- **forklog is as fast as a relay that sends the same messages,** so faster code alone will not reach 30 ms on these machines.
- **Fewer messages do reach it,** at the user's load on a node, in two runs of three.
- The worst server lost 0 to 0.9 cores to other tenants. Earlier, slower machines gave release 0.1 80 to 90 ms in the last row, so compare only within one set of machines.

With 40 ms added to what one of the twelve servers sends, p99 over 45 s was 128 ms, against 7.9 without, at 4 MB/s in all. That node kept its
eight leaderships, and the status was `healthy`. One run each.

Throwaway patches of release 0.1 on such machines, at 25 MB/s a node, one or two runs each:

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| Unchanged | 33, 29 | 90, 80 |
| Two fixed followers; with a tick of 1 ms; a fetch interval alone | 25; 23; 29 | 76; 61; 70 |
| `linger.ms=5`; CUBIC instead of BBR | 28; 28 | 79; 71 |
| Consecutive partitions on one leader; with fixed followers and the tick | 22; 16 | **889 to 6,463; 1,201** |

Locality gave the best p50, but consumers fell behind by seconds once a fetch connection carried about 15 MB/s. Those sockets had retransmissions.
The cause is not established.

## One idle 32-core host: the main job

`forklog bench --profile freight --history-mb 4000 --warmup-s 5 --phase-s 15 --ramp-s 5 --drain-s 8`, alternately with the baseline. No run had a
failed check or a production error. The host took CPU time in the first round.

| Variant | p99, ms | Without agents | Replay, MB/s | Tasks done, % |
| --- | --- | --- | --- | --- |
| Baseline `97618b1` | 32, 21, 42 | 11, 4.7, 9.4 | 475, 427, 387 | 100 |
| `--producer-scope process`, the baseline's load | 16, 7.3, 7.1 | 6.3, 9.3, 8.4 | 258, 177, 326 | **22, 21, 58** |
| `--replay-nodes 2` | 32, 76, 11 | 9.8, 6.0, 5.4 | 276, 453, 450 | 61, 100, 100 |
| `--replay-nodes 2 --client librdkafka` | **584, 224, 54** | **167, 81, 1,453** | 212, 134, 347 | 27, 18, 61 |

In the second row, the cluster refused 40 to 83 of 125 tasks while production was far below its 30 ms. Other hosts have served the same load in full, and the cause is not traced.

## One host: the hot paths

Sixteen vCPUs of a busy machine, over loopback, with phases of 2 to 6 s. Trust CPU time and counts; p99 can double between runs.

| Path | forklog | Trivial program | Gap | Bottleneck |
| --- | --- | --- | --- | --- |
| 25,000 one-record batches a second and node | 119 µs a record | 39 µs | 3x | Messages, then the replication thread |
| `freight` without agents | 360-390 µs | 142 µs, on 3 nodes | 2.6x | Messages and wake-ups |
| Large batches, three replicas | 1.1-1.2 GB/s | | | Replication and blob threads |
| Replay from memory, 64 KB batches | 2.1-2.4 GB/s a core | 2.8-3.2 | 1.3x | Kernel TCP |
| Replay from disk, one-record batches | 0.6-0.8 GB/s a core | 2.3-2.4 | 3.4x | Small pages, hand-offs, work for each batch |
| A stored JSON record | 1,038 B | 163 B | 6.4x | Batches are never merged |

### Production at the real shape

At full scale a node leads 8 shards and 33 partitions. It has 160 producer connections and about 130 fetch sessions of
one partition each. These flags reproduce that:

```sh
forklog bench --profile cpu --partitions 96 --partitions-per-group 1 --fan-out 4 \
  --producers 160 --linger-ms 1 --processes 2 --set initial_shard_count=24 --set memory_limit_mb=512 \
  --data-dir DIR --warmup-s 3 --phase-s 5 --ingest-mb-s 75 --json
# Variants: --set production_threads=2; --client librdkafka with --processes 4
```

- Records a batch come from the metrics: a one-record batch appends 1,070 B, and librdkafka's requests are its batches.
- `bench` and `dev` give each node **one** production thread, whatever the core count.
- The generators take 5 to 9 of the 16 cores. So **lean** is a throwaway C client of 1.5 cores. It sends one idempotent record a
  request without linger, gives node 1 the full set of connections, and pins that node's busy threads.

CPU and counts are for each record, with its three replicas and four deliveries. Percentages are the pool's busiest thread.

| Client, production threads | Records a second and node | Records a batch | p99, ms | Production, µs | Replication, µs | Background, µs | Syscalls | Context switches | Packets sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Built-in, 1 | 2,500 | 1.02 | 8.9 | | | | | | |
| | 5,000 | 1.01 | 11, 15 | 135 (68%) | 110 (55%) | 23 | | 1.1 | 5.8 |
| | 12,500 | 1.06 | 27, 25 | 72 (91%) | 53 (67%) | 18 | | 0.34 | 3.4 |
| | 25,000 | 1.12 | 55, 57, 112 | 36 (91%) | 30 (75%) | 14 | 1.9 | 0.18 | 1.5 |
| Built-in, 2 | 25,000 | 1.09 | 52, 38, 34, 37, 57 | 49 (62%) | 28 (70%) | 15 | | 0.26 | 1.8 |
| librdkafka, 1 | 2,500 | 1.00 | 18, 8.6 | 216 (55%) | 160 (41%) | 15 | | 1.9 | 6.8 |
| | 5,000 | 1.01 | 75, 28 | 146 (74%) | 93 (47%) | 24 | 10.2 | 0.94 | 4.8 |
| | 12,500 | 1.03 | 216 | 51 (67%) | 30 (39%) | 14 | | 0.38 | 1.7 |
| | 25,000 | 1.8 | 753 | 20 (56%) | 17 (45%) | 12 | 1.1 | 0.19 | 0.8 |
| Lean, 2 | 5,000 | 1 | 9.0 | 193 (48%) | 107 (54%) | 24 | | 2.4 | 5.7 |
| | **25,000** | 1 | 26, 25, 58, 24, 26 | 71 (89%) | 34 (85%) | 14 | 4.5 | 0.28 | 2.3 |
| | 35,000 | 1 | 67 | 51 (89%) | 26 (92%) | 11 | | 0.24 | 1.7 |
| | 50,000 | 1 | 48 | 34 (84%) | 18 (89%) | 11 | | 0.21 | 0.8 |
| Lean, 4 | 25,000 | 1 | 34 | 83 (52%) | 32 (79%) | 12 | | 0.64 | 2.6 |

Lean's packets omit bare TCP acknowledgements. The built-in client's syscalls are from its 112 ms run. Earlier runs, with 1,024 MB on a busier machine, were worse: 81 to 969 ms at 25,000.

| Highest tested rate for a node; 25,000 is needed | p99 under 30 ms | Under 10 ms |
| --- | --- | --- |
| Built-in | 12,500 | 2,500 |
| librdkafka | 5,000, one run of two | 2,500, one run of two |
| Lean | 25,000, four runs of five | 5,000, one run |

The librdkafka rows do not show the server's limit: its 544 clients took up to 9 cores, and server threads waited for a CPU.

- **There is no headroom.** Threads are busy early and then batch by queueing, so CPU for each record falls only as latency rises.
- **One production thread saturates first. With two, replication is as full,** and four gain nothing.
- **Three nodes flatter replication.** The placement rule gives one of 60 nodes 27 Raft peers (computed), not 2. Sending each
  shard's messages separately (`EXP_SPLIT=1`) took that thread to **96% and 94%** at 25,000, with p99 of 26 and 37 ms. Its receives still coalesced.
  TLS, uploads and agents would come on top.

#### Roofline

A bare epoll exchange costs 10.4 µs at saturation, and 18 to 32 µs if the thread sleeps. So one produce and four
separate fetches cost at least 52 µs, or 1.3 cores a node.

A throwaway C relay has the same connections, replication and synced WAL, but no protocol, checksums, deduplication or segments. At 25,000 it takes
39 µs on one full thread a node, with p99 of 16, 18 and 17 ms; 37 and 82 ms earlier, on the busier machine. It too fails at 50,000.
So tuning yields under 3x, and more needs fewer messages or more threads.

| Profile, lean at 25,000 | Kernel | Top entries, % of the pool |
| --- | --- | --- |
| Production | 54% | `sendto` 44, of which loopback's receive side is 32; forklog 21, flat; Tokio 10; `recvfrom` 5 |
| Replication | 22% | `ProducerTable::accept_batch` 16; `memmove` 9; `Bytes` reference counts 8; `writev` 7; allocator 6; WAL submission 4; raft-rs 3 |
| Background | 53% | futex 14; `Bytes` 12; `pwrite` 11; `openat` 10 |

Neither Raft's library nor the WAL is the cost. With data in tmpfs, the built-in client's p99 at 25,000 was still 33 to 42 ms.

#### Large batches

forklog runs in tmpfs. The load is 64 KB batches, without idempotence or consumers.

| Nodes; cores each; production threads | GB/s | Busiest threads |
| --- | --- | --- |
| 1; 2; 1 | 1.09, 0.96 | Both cores full |
| 1; 4; 2 | 1.39, 1.40 | Blob writer 100% |
| 1; 12; 6 | 1.42, 1.53 | Blob writer 99% |
| 3; 4; 2 | 1.11, 1.20 | Replication 88%, blob writer 58-87% |

**It does not scale beyond four cores.** The blob writer's limit includes tmpfs's copy, which a disk would not need.
That is still 15x a node's 75 MB/s.

### Replay

One storage node and one replay node with `fork_threads=4` and `memory_limit_mb=1024`. Sixteen C readers fetch 1 MiB at a time from a fork, and
check offsets. The metrics confirm that "disk" read every byte from the cache's disk, and "memory" none.

| GB/s a core, 2 to 7 runs | Memory | Disk | Disk, GB/s in all |
| --- | --- | --- | --- |
| 64 KB batches | 2.13-2.43 | 0.76-0.89 | 1.2-1.8 |
| One-record batches | 1.53-1.71 | 0.58-0.80 | 1.3-1.8 |
| TLS, 64 KB | 1.54-1.77 | 0.71-0.85 | 1.6-1.7 |
| TLS, one record | 1.35-1.52 | 0.52-0.65 | 1.4-1.7 |
| Trivial `write`, after a direct read for "disk" | 2.8-3.2 | 1.6-2.0 | 0.9-1.5 |
| The same **into a huge page** | | 2.3-2.4 | **2.8-3.5** |
| Trivial `sendfile`; direct `splice` | 1.9-2.8 | 1.4-1.5 | 1.6-1.7 |

Eight threads served 10-14 GB/s from memory. `sendfile` gains nothing on loopback. Neither a real network card nor kernel TLS was tested.

**The apparent disk limit is a limit on 4 KiB pages.** The virtual device probably pays for each page (not traced), so physical NVMe may gain less.

| One reader, MB/s | 64 KB | One record | Trivial |
| --- | --- | --- | --- |
| C, disk | 320-490 | 350-660 | 870-980 |
| C, disk, TLS; one run | 500 | 500 | |
| C, memory; one run | 940 | 460 | 3,100-3,800 |
| C, memory, TLS; one run, with no stolen time | 1,330 | 1,100 | |
| librdkafka, disk | 223-285 | 230-254 | |

With 8 cores stolen, the C reader got 120 to 140 from disk. From merged zstd batches, librdkafka read **604-745** MB/s of records.

| Profile, % of CPU | TCP send | Disk read | Futex, epoll, wake-ups | CRC | `memmove` | Allocator | AES | forklog |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disk, 64 KB | 27 | 18 | 19 | 6 | 1 | 5 | | 9 |
| Disk, one record | 27 | 14 | 15 | 4 | 6 | 5 | | 11 |
| Memory, one record | 54 | | 1 | | 12 | 2 | | 15 |
| The same with TLS | 37 | | | | 15 | 1 | 22 | 14 |

A large batch is copied once, by the kernel. One below 2 KiB is also parsed and copied into the response. Each disk read allocates its buffers and passes through a blocking thread.

#### Bytes for each record

The synthetic shipment JSON has 965 B of key and value, with two random 128-bit IDs and noisy readings. Each form was produced into a node with a `file://` store.

| Form | Wire | Segment | Object store |
| --- | --- | --- | --- |
| One record | 1,035 | 1,038 | 1,037 |
| One record, zstd | 680 | 682 | 681 |
| 128 records | 976 | 978 | 978 |
| 128 records, zstd level 1 | **162** | **163** | **163** |

Level 1 compresses 529 MB/s a core, and decompresses 1,476. LZ4 gives 278 B.
**The ratio depends on the data:** text like the benchmark's compresses only 2.8x.

| Computed for 45 million records a second from disk, on loopback | Wire, GB/s | Cores | A day's history, TB |
| --- | --- | --- | --- |
| Now | 47 | 67; 80 with TLS | 134 |
| Both replay patches below | 47 | 36 | 134 |
| Merged zstd, at its measured 0.79 GB/s a core (one run) | 7.3 | 9 | 21 |

Compressing all ingest once takes about 3 cores. Agents would spend about 30 decompressing.

### Why `freight` takes 400 µs a record

```sh
forklog bench --profile freight --history-mb 0 --agents 0 --idle-forks 0 --set memory_limit_mb=256 --warmup-s 2 --phase-s 4
```

It took 390, 360 and 377 µs. The last is production 170, replication 173 and background 29.

**Scaling the rate but not the counts leaves nothing to batch.** Each of 2,400 sessions gets 25 records a second, against 750 at full scale. One record causes:

- 3.8 fetch responses, 2.3 Raft frames and 0.7 produce responses;
- 0.56 WAL commits and 2.9 context switches;
- 16 syscalls, counted in another run.

At the bare 18 to 32 µs each, those 6.8 messages cost 125 to 215 µs. The kernel has 46 to 48% of both busy pools, and no forklog function exceeds 3%.
Nearly idle, the cluster takes 0.48 cores. With `--fan-out 1` it still takes 320 µs, since the freed threads batch even less.
So `freight`'s CPU does not predict full scale, where a record costs 80 to 120 µs.

### Throwaway patches

The patches were not kept. An environment variable switched each on, and each ran three times, alternately with the base.

| Replay | GB/s | GB/s a core |
| --- | --- | --- |
| Disk, 64 KB: base | 1.75, 1.65, 1.72 | 0.89, 0.80, 0.89 |
| `EXP_POOL=1`: reads into pooled huge pages | **3.91, 3.87, 2.94** | **1.44, 1.43, 1.40** |
| Disk, one record: base | 1.80, 1.67, 1.62 | 0.80, 0.69, 0.75 |
| `EXP_POOL=1` | **3.55, 3.47, 2.97** | 1.02, 0.99, 0.98 |
| With `EXP_RUNS=1` too; two runs | 3.45, 3.12 | **1.31, 1.27** |
| Memory, one record: base | 6.5, 5.8, 6.1 | 1.71, 1.53, 1.58 |
| `EXP_RUNS=1`: sends whole blocks unparsed | 8.4, 8.6, 8.4 | **2.14, 2.22, 2.19** |

The pool ignores the memory limit. Whole blocks skip the rewriting of epochs, and of continuous forks' offsets, which a real change must solve.

| Production | µs a record, all pools | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Lean at 25,000: base | 120, 115, 119 | 7, 6, 7 | 25, 58, 24 |
| `EXP_HINT=1`: hashed producer lookup | 119, 116, 108 | 10, 6, 10 | 27, 16, 43 |
| `EXP_TICK_MS=2`: proposals every 2 ms | 94, 92, 108 | 31, 19, 8 | 100, 60, 23 |
| `EXP_FETCH_MS=10`: one response in 10 ms | 102, 95, 104 | 12, 12, 11 | 27, 40, 38 |
| All three | 92, 93, 94 | 10, 10, 9 | 21, 22, 25 |
| Built-in at 25,000, two threads: base | 93, 93, 90 | 16, 15, 24 | 34, 37, 57 |
| `--partitions-per-group 48`, as local consumers would be | 87, 85, 84 | 8, 10, 11 | 23, 48, 34 |
| `freight`: base | 390, 360, 377 | 5, 9, 4 | 16, 25, 12 |
| `EXP_TICK_MS=4` | 340, 258, 282 | 8, 5, 6 | 19, 15, 13 |
| `EXP_NAP_US=2000`: production sleeps before parking | 331, 313, 338 | 11, 6, 9 | 29, 14, 21 |

All three together lower the replication thread from 83% to 63%. The tick's first two lean runs lost 4.2 and 2.2 cores to the hypervisor.

**Failures.** No production patch gave a multiple, or a gain in p99 beyond the noise. The hashed lookup changed nothing. One thread for
connections and replication gave a p99 of 290 ms (two runs). jemalloc's `thp:always` left replay at 0.64-0.84 GB/s a core.
