# Compaction

Kafka Streams, Quix Streams and Connect did not start without `cleanup.policy=compact`. Kafka rewrites segments in place, which
would change what a fork shows. [The design](../../docs/internals/compaction.md) writes each pass into a new base log instead.

## Options

The rejected ones were reasoned about, and not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who switches to a base | The shard. The catalog only fences earlier bases afterwards. | The catalog allocates and commits it. After the controller's forced recovery, the only copy of the keys would count as dropped. |
| Forks a day back | A default `min.compaction.lag.ms` of 24 hours | Keeping replaced history beside the base: the same disk use, and a second kind of pin |
| Traffic class | Fork work, under the existing pacer. It stops on a host without idle CPU time, which costs disk space. | The background pool, whose two threads also run the controller and segment writes |
| More keys than the map holds | Rounds over hash ranges, into one bitmap | Small steps of the horizon, each of which writes a whole base |
| Survivors | A Roaring bitmap of offsets | A bitmap of record ordinals, which retention shifts during a pass |

## Measurement

One run of an optimized debug build, with assertions, on one node of a 32-core host with a load average above 50:
12 million uncompressed records of 69 bytes, with 10 million keys, and `memory_limit_mb=8192`.

| Input | Written | Time | CPU time of the whole node | Peak resident memory, ingest included |
| --- | --- | --- | --- | --- |
| 828 MB | 690 MB | 7.6 s | 7.8 s | 1.6 GB |

That is 106 MB/s, or 1.5 million records a second, for each core, with the WAL and segment writes. The goal is 200 MB/s.
[Performance](../../docs/performance.md) has the figures of a release build.

The profile is flat. The key map's cache misses take 10% of the node's time, the bitmap's insertions 9%, and the search summaries of the new segments 8%.
`bbbf60b5` loaded the slots of a whole read before the insertions, and added the survivors in sorted groups of 32,768. In three alternating runs of
release builds on a busy host, it had 114, 105 and 101 MB/s a core against 109, 106 and 93. The loads took as long as the misses had, and the sort
as long as the insertions. `3ada4bb5` reverts it. Huge pages for the map are not measured.

librdkafka's test 0077 passes, on nodes with `producer.idempotence.required=false`.

## What failed

- The collector fenced a base only if the pin table listed its topic. A topic's creation builds no table, so on an otherwise idle
  cluster no chunk was deleted. The simulator drops forks all the time, and missed it.
  `pytest::test_disk_holds_only_the_current_base_and_what_forks_pin` found it.
- A raw read of a log used the root ID 0, which every shard split covers. A replay node then could not read a newer topic.
- Quix Streams failed on a branch, because a fork reported no `retention.ms`.
- The checker's model of a fork at offset 0 inherited its parent's removals, and reported the fork's own records.
