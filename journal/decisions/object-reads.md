# Reading objects

## Problem

With 30 ms a request, a reader that fetches 1 MiB at a time gets at most 35 MB/s. Thousands of slow readers must not hold read-ahead.

## Design

The window is what the reader consumed in the last 150 ms, times four: at most 96 MiB, and at most its share of the buffer. So it grows
exponentially for a fast reader, and is zero for one that fetches once a second. It crosses chunks and objects, and adjacent chunks share
requests of 2 MiB. A range is replaced once it is read, and expires after 5 s.

Not measured: a fixed window, which 3,000 paced agents would make expire unread; and naming the next chunks in each read plan, which
costs the replication thread also for local reads.

A mirror on a replay node does not learn of uploads. A miss asks a storage node for the next 128 locations instead. Sending them in the deltas would
cost each replay node one message for each chunk, whether or not it ever misses.

## Results

`measure_object_store.py replay`: one librdkafka consumer on its defaults, through Python, and MinIO behind a Python proxy that adds 30 ms. In MB/s:

| Build | Storage node: disk | Store | Replay node: warm | Cold |
| --- | --- | --- | --- | --- |
| First, development build on a busy host, 400 MB | 331, 251 | 19, 22 | 242, 284 | 32, 33 |
| With the fix below, the same | 503, 629 | 381, 388 | 355, 312 | 379, 286 |
| `b159c72` before its last rebase, release build on a quiet host, 1 GB | 332, 289, 347 | 423, 425, 476 | 693, 563, 711 | 443, 464, 491 |

A cold replay node reaches 64%, 82% and 69% of a warm one, against a goal of 80%. Both kinds of node stop near 450 MB/s, and a run takes only 2 s.
Whether the proxy or the window's growth limits them was not determined.

## Wrong guesses

- **A sequential read has several blocks.** librdkafka's batches of 1 MB are one block each, so the first build never read ahead. A read now also
  counts if it is long, or continues the previous one.
- **The window covers small chunks.** One fetch reads 64 of them at once, before any window exists: 200 chunks of 8 KiB took 165 requests in the simulator.
  A request for a short chunk now has at least 64 KiB.
- With `memory_limit_mb=32` the buffer was smaller than one request. It now holds at least two.
