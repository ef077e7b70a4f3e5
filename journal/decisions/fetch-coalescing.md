# Fewer fetch responses

At 25,000 one-record batches a second, production's threads took over half of a node's CPU time.
The profile is flat: after `memmove` with 9%, no function has over 4%. So the gain must come from fewer messages.

## Coalescing

A consumer that keeps up now waits between responses while the node is loaded. Its task sleeps meanwhile, so pushed batches wake nothing.
A limit on responses a second alone was rejected: a saturated thread on a slow machine would never reach it. The rate of delivered batches limits the interval instead.

`forklog bench node-load` with four production threads and data in tmpfs, on 24 reserved cores of a busy machine, without LTO, in two alternating runs of 3 s:

| Variant | Production, µs a record | All pools | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| No coalescing | 94, 94 | 145, 144 | 1.0, 1.3 | 3.5, 4.4 |
| **Coalescing** | 68, 65 | 120, 114 | 4.2, 4.0 | 8.2, 7.6 |
| It, and a sleep of 0.3 ms before a thread parks | 61, 60 | 111, 108 | 4.5, 4.3 | 8.3, 7.9 |
| It, and one runtime for each thread | 59, 66 | 110, 116 | 4.1, 4.6 | 8.7, 9.0 |
| All three | 52, 59 | 101, 108 | 4.9, 5.4 | 9.0, 9.9 |

Coalescing saves 30% of production's CPU time, and **adds 4 ms to p99 where cores are idle.** The other two gain under 10% each, and were not kept.
One production thread does the same work in 38 µs at 96% of a core, so much of the rest is the cost of waking threads.

On [twelve machines](broker-aliases.md#on-twelve-machines) with one production thread, at 25 MB/s a node with the built-in client, **no gain is shown.** Latency followed the stolen time:

| Coalescing | Most stolen cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Off | 2.0, 2.3, 2.0 | 40, 40, 37 | 135, 132, 125 |
| On | 2.0, 3.4, 2.6 | 32, 57, 42 | 118, 360, 249 |

A producer's connection has about 150 requests a second, so holding its responses would save little, and would fill its window. That was not measured.
An append now wakes its connection once instead of twice, which was not measured alone.

## One hot partition

Two things limited a fast consumer. Its response was written in slices of 128 KiB, each followed by a yield to all ready tasks. And once it had lagged, it
returned to pushed batches only if a fetch arrived exactly at the end, so every fetch went through the replication thread. Either may explain why consumers fell behind at
15 MB/s a connection on machines, which was not reproduced.

On the same host, with 200 MB/s from 8 producers into one partition and a fan-out of 4, one run each:

| Variant | p50; p99, ms | Servers' cores |
| --- | --- | --- |
| Neither fix | 2.3; 4.2 | 3.8 |
| Watching from the end of a read | 1.9; 3.2 | 3.4 |
| Slices of 1,280 KiB | 1.8; 3.2 | 3.3 |
| Both | 2.0; 3.4 | 3.5 |

On the machine's shared disk, p99 was 23 to 335 ms at 100 and 200 MB/s, and always within 10 ms of the acknowledgements' p99. So the commit sets a hot partition's latency, and not the fan-out.

## With replication rounds, on an idle host

32 AMD EPYC cores, one disk, a release build, and three runs with phases of 4-5 s. No baseline ran beside them, and no check failed.

| Load | Stolen cores | p99, ms | µs a record |
| --- | --- | --- | --- |
| `node-load --nodes 60` | 0.3, 1.2, 6.2 | 25, 46, 1,131 | 148, 139, 112 |
| `node-load --records-per-s 75000` | 0, 0, 0.3 | Falls behind by 2.3-3.9 s | |
| `node-load --records-per-s 2500` | 0, 0.3, 0 | 3.1, 5.0, 3.1 | |
| One partition at 200 MB/s | 0, 0, 0 | 14, 15, 12 | |
| `freight --client librdkafka`, without agents | 0.3, 2.5, 2.2 | 14, 4,403, 4,948 | |

In the two bad `freight` runs, the generator's own scheduling delay was as long.

`benchmarks/measure_small_producers.py` ran once for 3 minutes, on a busy machine with data in tmpfs. All 647,433 records arrived in order. p99 was 548 ms in bursts, 33 ms after them and 60 ms otherwise. The pauses were not traced.

## Only on busy threads

After replication rounds of 2 ms and a runtime for each thread, records reach a session in groups anyway. `node-load --nodes 6` in tmpfs, with four production threads on 24 reserved cores, in two alternating runs of 4 s:

| Longest interval, ms | p50, ms | p99, ms | µs a record | Busiest production thread, % |
| --- | --- | --- | --- | --- |
| 0 | 3.1, 3.0 | 5.6, 5.3 | 110, 106 | 53, 51 |
| 2 | 3.9, 3.8 | 6.8, 6.7 | 110, 107 | 52, 51 |
| 5 | 5.5, 5.5 | 9.7, 9.5 | 101, 94 | 45, 42 |

`EXP_FETCH_MS` sets that interval in `69e4e92f`, which `6e45659c` reverts.

That is 4 ms for a tenth of the CPU time, on threads that are half idle. [On machines](../measurements/twelve-machines.md#the-first-set-of-machines) it changed nothing, since a round trip already spaces the fetches.
So the thresholds are now for each production thread: no wait up to 30,000 batches a second, and 5 ms from 70,000. Four threads then wait as before at 75,000 records a second, and not at all at 25,000. That follows from the thresholds, and was not measured again.
