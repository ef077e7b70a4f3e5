# librdkafka's latency on one host

## Seconds in `freight`

After broker aliases landed, `freight --client librdkafka` had a p99 of 14, 4,403 and 4,948 ms. The guess was that the aliases' threads stall the generator. It was wrong.
These runs are of `a58cf198` without agents, on 32 idle cores, with 3 s of warm-up:

| IDs a node | p99 of the first 5 s, ms | Of later intervals, ms |
| --- | --- | --- |
| 8 | 381, 987, 1,970, 13 | 11 to 17 |
| 1 | 1,239, 583, 934, 415 | 11 to 16 |
| The built-in client | 4, 4 | 4 to 5 |

**The generator started its clock too early.** `assign` returns at once, and the consumer's main thread then allocates an object for each of the topic's 2,000 partitions.
The 400 consumers of one process grew it from 1.2 to 2.2 GB during the first 2 s, and most of its CPU time went into `mprotect` and the lock of its address space. The producers' threads waited for that lock too.
A group member now returns only after a request has passed through those threads.

## One sender for many producers

librdkafka's `produce` takes its handle's write lock to look up the topic. Every broker thread takes the read lock in each turn of its loop, and can be preempted while it holds it.
The generator had one sending thread for each process, so each such wait delayed all of its producers. Each now has its own thread, as in separate applications.

With both changes, no interval has a stall. These runs of `freight` without agents had 1 s of warm-up, data in tmpfs, and CPU priority on a busy host:

| Client | p50, ms | p99, ms | Generator's cores | Servers' cores |
| --- | --- | --- | --- | --- |
| librdkafka | 4.1, 4.7 | 12, 14 | 11.0 | 5.4 |
| The same in 8 processes | 4.5 | 15 | 11.8 | 5.3 |
| Built-in | 2.7 | 7.1 | 2.1 | 5.0 |

## What is left

The goal of 10 ms, and 1.5 times the built-in client, is missed. Acknowledgements are as late as deliveries, and one ID a node gives the same figures, so neither fetches nor the window set them.
The clients take twice the servers' CPU time. In each turn of its loop, a consumer's broker thread locks and visits every partition that the broker leads, assigned or not: 333 here, for 20 assigned ones.
That scan and its locks are the largest part of the generator's profile. That the tail comes from waiting for a core behind those 4,000 threads is a guess.

With agents and two replay nodes, before these changes, p99 was 41 and 97 ms, and 56% and 81% of the tasks were done.

## Small producers

`benchmarks/measure_small_producers.py --duration-s 100` on three nodes in tmpfs, once, with CPU priority on a busy host. All 359,967 records arrived in order.

| Time | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| The first 0.5 s of a burst of 6,000 records | 39 | 91 | 96 |
| The next 1.5 s | 1.8 | 5.4 | 8.4 |
| The rest, with 10 new producers a second | 1.8 | 5.6 | 10 |

A burst leaves no tail, and no append failed. The nodes' own histogram has none above 64 ms, and 1.3% above 32 ms. It has 16% above 4 ms, about the bursts' share of the records.
So a node takes about 30 ms for its 2,000 requests of a burst. The rest is in the clients, whose one Python consumer reads all 6,000 records. It was not run beside agents.
