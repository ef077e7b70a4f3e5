# Observations that were not reproduced (open)

**Found by** earlier tests, and collected by the audit of 0.4.0. None has a known cause. The next step for each is to repeat its run, and to keep the logs and the history.

| Observation | Source |
| --- | --- |
| In the simulator, a drain took over 120 s with seed 700022. A later run of 5,000 seeds had 3 timeouts | [New seeds](../../testing/release-0.4-seeds.md) |
| A producer or consumer stalled for minutes. kafkajs stalled after an outage of all replay nodes, and so did a client with both roles as bootstrap servers | [Known issues](../../../docs/known-issues.md#seen-rarely-and-not-reproduced) |
| A survivor stayed overloaded after a zone's loss. Endless scans kept new forks refused | The same |
| On an overloaded host, an erased node was not ready after 60 s, and splits stalled | [The independent check](../../measurements/release-0.4-check.md) |
| `committed_offset` was violated once, in an aborted run whose history was deleted unread. `retention` was violated in three runs | The same |
| A process with many librdkafka consumers crashed twice. "Skipped sequence numbers" has only a probable cause | [Delayed messages](../../decisions/transaction-delays.md) |
| `overloaded_node_refuses_forks_and_finishes_every_replay_without_an_error` failed once | [Cache admission](../../decisions/cache-admission.md) |
| Rolling restarts delay a few records by 0.9 s. A shard lost its leader during a link's first copy. Small producers' bursts had a p99 of 548 ms | [Handover](../../decisions/handover.md), [links](../../decisions/links.md), [fetches](../../decisions/fetch-coalescing.md) |

The audit made two more general points. The guarantees and the known issues omitted exceptions that other pages had; both now name them. And some outcomes
still depend on a timer or on a guess at the client, such as the confirmation of a sequence gap and the wake-up of librdkafka.
