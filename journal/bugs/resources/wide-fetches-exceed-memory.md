# Wide fetches took several times the memory limit

**Found by** a model-written stress test (`wide_fetches_exceed_memory.py`), and listed by the audit of 0.4.0.

**Symptom.** 24 connections of a service that each fetched 40,000 partitions took a node of 256 MiB to 718 MiB. 100 such connections of an agent took it to 317 MiB.

**Cause.** Production's fetch sessions had no budget. Those of forks were refused only after a measurement, up to 500 ms later.

**Fix.**

- A production session of over 256 partitions reserves 512 bytes for each, from 25% of the limit. Without room, its fetch waits in its encoded form, and later large ones wait in their sockets.
  They have their own request budget, so they delay no append. The session is built once before that wait, but without yielding, so each thread holds at most one unreserved.
- A session is a cache. While others wait, its holder ends a long poll after 500 ms and drops it, also if it is idle or does not read. Kafka evicts sessions with the same error.
- A response of 4,096 partitions or more reserves its bytes.
- A fork connection is closed at once if its wide session takes all of them above 40% of the limit. Taking turns was rejected there, since each turn would resolve all prefixes again.

**Tests.** `tests/isolation/test_wide_fetches.py`; all three failed before the fix.

**Measured** in single runs on a busy host, with one node of 256 MiB. Beside the flood, librdkafka and kafka-python each read 600 partitions, and got all 100 records once.

| Connections that fetch 40,000 partitions | Peak, MiB | Slowest append | Slowest delivery |
| --- | --- | --- | --- |
| The original script: 100, without other load | 214 | | |
| 100 of a service | 245 | 0.25 s | 1.3 s |
| The same with polls of 30 s | 241 | 0.19 s | 1.4 s |
| The same without reading | 232 | 0.25 s | 1.4 s |
| 100 of an agent, of which 95 were closed | 244 | 0.02 s | 0.07 s |
| 1,000 of a service | 301 | 0.11 s | 1.2 s |

**What remains.** Each waiting connection can hold up to two reads of 32 KiB, which would explain the last row. Production's connections are never refused for memory.
A mixed connection's first fetch of a topic, after only fork traffic, counts as a fork connection's.

**Cost.** Above 131,072 fetched partitions for each 256 MiB, wide consumers take turns, and each turn builds its session again. Throughput below that was not measured.
