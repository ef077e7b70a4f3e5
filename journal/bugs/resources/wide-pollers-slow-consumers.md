# Idle wide fetches slow down other wide consumers (open)

**Found by** a model-written tester of [the budget for fetch sessions](wide-fetches-exceed-memory.md): `wide_pollers_slow_consumers`. Release 0.4 does not have it.

**Symptom.** On one node of 256 MiB, idle connections each long-polled 10,000 partitions. Stock consumers then read 150 MB from 600 other partitions. All records arrived, in order and once.
These are single runs of `f06d8a77`, at a load average of 70 to 200 on 32 cores:

| Idle connections | librdkafka, s | With release 0.4, s | kafka-python, s | With release 0.4, s |
| ---: | ---: | ---: | ---: | ---: |
| 15 | 3.9 | 0.5 | 6.7 | 4.2 |
| 40 | 24.6 | 0.8 | 28.6 | 4.7 |

**Cause.** Beyond their budget, sessions take turns. Each fetch of the consumer's session of 300 KB waits behind all idle ones of 5 MB, for 500 ms a turn.
With the default limit of 8 GiB, that takes about 4 million fetched partitions.

**Fix to try,** not built. Keep a session that is far below the mean size, or that has returned records.

**Test.** The script is an expected failure.
