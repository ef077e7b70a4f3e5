# Idle wide fetches slowed down other wide consumers

**Found by** a model-written tester of [the budget for fetch sessions](wide-fetches-exceed-memory.md): `wide_pollers_slow_consumers`. Release 0.4 does not have it.

**Symptom.** On one node of 256 MiB, idle connections each long-polled 10,000 partitions. Stock consumers then read 150 MB from 600 other partitions. All records arrived, in order and once.
These are single runs of `f06d8a77`, at a load average of 70 to 200 on 32 cores:

| Idle connections | librdkafka, s | With release 0.4, s | kafka-python, s | With release 0.4, s |
| ---: | ---: | ---: | ---: | ---: |
| 15 | 3.9 | 0.5 | 6.7 | 4.2 |
| 40 | 24.6 | 0.8 | 28.6 | 4.7 |

**Cause.** Beyond their budget, sessions took turns. Each fetch of the consumer's session of 300 KB waited behind all idle ones of 5 MB, for 500 ms a turn.
With the default limit of 8 GiB, that takes about 4 million fetched partitions.

**Fix.** A session whose response has records moves to a second budget of 5%, which has no queue, and stays there until it has been idle for 2 s while that budget is half used.
Small sessions may start there. Its full requests count against its own reservation, since the waiting sessions also hold the budget of large fetch requests.

| Other option, not built | Assessment |
| --- | --- |
| Keep such a session in the first budget | A waiter that needs most of that budget would never get it. |
| Keep each session below the budget's fair share | With 400 idle connections, that share is below the consumer's 300 KB. |
| Answer idle polls at once, and pause their connections | All sessions would be built twice a second, which takes production's thread. |

**Test.** `test_consumer_with_records_takes_no_turns_with_idle_fetches`; both cases failed before the fix.

**Measured** in single runs of the script, at a load of about 200. librdkafka needed 25.4 s before the fix, and 2.2 s with it, in a less optimized build; without idle connections, 0.6 s.
With 400 idle connections it needed 5.6 s, and with 2,000 partitions of its own, 6.5 s.

**Cost.** Sessions can take 30% of the limit instead of 25%. Active sessions beyond 100 partitions for each MiB of the limit still take turns while others wait,
and an idle consumer's first records can wait for one turn.
