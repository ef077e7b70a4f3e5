# Keeping forks out of production's disk space

## Problem

Release 0.1 protected the disk by refusing renewals, so a fork in use could expire, and only after half of
`max_fork_lease_ms`. `tests/isolation/test_disk_pressure.py` at full size sends 1,024 MB at 10 MB/s, with 5 s of retention and
`disk_limit_mb=512`, to three nodes on one busy host. The new code ran as a debug build.

| Case | 0.1 | Now |
| --- | --- | --- |
| A continuous fork with a consumer | Production fails after 514 MB | No failure. The fork stops at 308 and 312 MB (two runs). |
| An unused continuous fork | After 515 MB | No failure. It stops at 311 and 316 MB. |
| Ten severed forks a second | After 551 MB | No failure. 711 of 1,024 forks are refused (one run). |

## Admission

A fork in use lives for ever, so all that a forked topic retains can stay pinned while the topic fills its retention again.
Each node sends the controller its free space, the retained bytes by topic, and what the topics lack of their full size.

- **The full size must be predicted.** With the present size alone, both scenarios with a stream of forks failed.
  `retention.bytes` is known. For `retention.ms`, the rate is the lowest of three windows of a 32nd of it, so that a short
  backfill is not multiplied by a week.
- **Wrong guess: the current rate is enough.** The first full-size run with severed forks failed after 516 MB. The budget
  had recovered for 5 s on nearly full disks, apparently during a stall of the producer, which empties both the rate and
  the retained bytes. A scenario with pauses failed in the same way. A topic's peak now decays over 10 minutes. It is in
  memory, so a restart of all nodes forgets it.
- **Prefixes count by topic.** A fork with `fork.history.ms` or few partitions counts like a whole one. Exact bytes would
  need every node to measure each candidate. Not measured.
- **Forks may always hold 8% of the limit,** because topics' limits often add up to more than the disk.

Nothing covers a rate that rises after the forks were admitted, or production that needs over 90% of the limit by itself.

## Stopping continuous forks

The catalog commits the ID of the newest continuous fork of a topic, and each shard then commits the topic's ends for all
IDs up to it. That is one entry for each topic and shard, for any number of forks, and an idle fork still has no state in a
shard. Only the link to the topic is cut. So a nested fork remains an exact continuous fork of its parent, and a child that
is created later finds the same end. The pin table has the starts, and the collector adds the ends from its own shard.

- The state machines' model failed on its second seed with stops: a promotion made the stopped fork skip the promoted
  range, which gave it the topic's records up to there. It then passed 3,000 seeds.
- At first, `is_stopped` waited for all shards. With one shard down, a fork was described as running while it missed
  records. It now follows the catalog's decision, so the ends can still grow for a moment after it.
- A disk that is full for under a second stops the forks too. Waiting would spend production's reserve.

Rejected without measurement: an entry for each fork, which takes time for each fork on the replication thread, and
rewriting descriptors as severed ones, which races the appends that carry the old descriptor.

An empty fetch for ever would hide the stop, and Fetch has no message field, so the end gives `POLICY_VIOLATION`.
librdkafka delivered all records and then the error, and so did kafka-python. Java 3.8 threw `IllegalStateException` from
`poll` at the end of its shorter partition, after 1,506 of 2,709 records.

## Files that are not freed yet

The limit counted live chunks. Dead blobs wait 4 to 8 s for their holes, and a measurement was 500 ms old. Three producers
sent 500 kB records as fast as they could for 25 s, with 1 s of retention and a limit of 512 MiB:

| Build | Peak of a data directory | Throughput |
| --- | --- | --- |
| 0.1 | 963, 1,149 and 1,103 MiB | 88 to 96 MB/s |
| Now | 572, 500 and 501 MiB | 62 to 70 MB/s |

The node now scans its directory, adds the appends since, and measures more often as the free space falls. Counting in
each writer and deleter would avoid the scan, but must be right in every path and after a crash; it was not built. An
interval from the last rate alone overshot in the simulator, because a full disk has no appends, so the peak rate is used.

The run with 572 MiB had one full follower, which stopped no shard. Sampling the files every 50 ms showed it: a node reported
itself full at 483 MiB, and grew to 545 MiB about half a second later. The replicas hold the same live bytes, but free dead blobs at different times.
When the other two had freed theirs, appends resumed at about 400 MB/s.

| Rule, alternately | Peak of any node, with 1, 12 and 48 partitions | Throughput |
| --- | --- | --- |
| The leader or two replicas must be full | 499, 528 and 561 MiB | 80, 67 and 59 MB/s |
| One suffices if the leader would be full within 4 s | 491, 494 and 498 MiB | 73, 60 and 56 MB/s |

The new rule first failed two scenarios with severed forks. A segment that was being written counted both as a file and as unflushed entries, so a nearly
full follower was full for 40 to 80 ms. It now counts once, which the second row includes. With the rule alone, four runs peaked at 491 to 499 MiB, against 513 to 545.

Not measured: letting any full replica stop its shards, which triples the production that one
full disk stops; and a full follower that drops appends, which would also miss the deletions that free it. So a follower that was full for
another reason, such as a smaller limit, still passed it, until [the disk account](disk-account.md).

## Calls on the replication thread

`estimate_log_bytes` and a log's bytes are now counters. The collector and the usage listing pass at most 512 to 2,000 pins,
offsets or pages in a call. A long pin list is split into lists that each pin the others' gaps, and a dropped fork's group
offsets go ahead in `DeleteOffsets` entries, so neither needed a new entry type. The durations were not measured.
