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
