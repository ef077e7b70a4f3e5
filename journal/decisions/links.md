# Following another cluster with links

## Problem

A firm that runs Kafka could not try forklog on its own data. Piping a consumer into a producer changes the offsets, so every group
needs a translation. MirrorMaker has that design, and three known faults: it has translated offsets past the target's end, copied an
offset literally into an empty partition, and silently skipped deleted records or appended a recreated topic.

The goals were equal offsets, 300 MB/s for one process, and a p99 of 100 ms for a live record on one host.
[The design](../../docs/internals/links.md) is a stateless process whose appends carry an expected offset.

## Options

These were decided by reasoning, and none of the alternatives was measured.

| Question | First plan | Chosen, and why |
| --- | --- | --- |
| Where the copy runs | A separate process | The same. Inside the nodes it would need the source's credentials in the cluster map, and a route from every node to the source. |
| What refuses a producer | A state in each log, checked at apply | A flag in the map. It changes once, from read-only to writable, so an old map can only refuse, and refusals are already confirmed. Production's apply has no new check. Only the link's own late appends need a fence in the shard. |
| Cut-over | One irreversible commit to each shard | The state `closed`, which can reopen under a higher epoch. Otherwise one record that reached the source just after the fence would force a new copy of everything. |
| A source that starts above 0 | Create the log at that offset | A gap from 0, which retention then trims. A continuous fork or a consumer can exist at offset 0 before the first append. |
| Groups that also commit here | Skip groups that have local members | A mark on each copied offset. A group that has moved has no member while it restarts, and would have been rewound. A group with members on a fork would have got no offsets at all. |
| Such a group at the cut-over | | Refuse until the operator chooses. A group that moved early and a trial under the same ID look the same. "The higher offset wins" would skip records after a trial. |
| Sharing partitions | | A list of live processes in one node's memory. The expected offset makes any division safe. A flag such as `--share 1/3` would leave a third uncopied after a crash, and a consumer group would appear among the user's groups. |
| Missed tombstones | Stop at a lag above `delete.retention.ms` | Stop only if the fetch also has a hole. Apply compares two append times of this cluster, so the source's clock does not matter. It still stops a slow first copy of a log that was already clean. |

## What failed

- **An idle partition was never confirmed after a restart.** The verification and the first real fetch shared a fetch session, and an
  incremental response omits a partition that has not changed. So the cut-over waited without end. Only the test that kills all link
  processes before an idle cut-over showed it. A cursor without a response now forces a full fetch.
- **A compacted source looked truncated** while the link did not yet read `cleanup.policy`: Kafka's cleaner had removed the last copied
  record. The tests against Apache Kafka showed it.
- Counting a partition's reports could not tell that one was fetched after a given moment, because two can be in flight. Each report now
  carries its age, and the state is read together with the leader's time.
- **A connection can outlive a forklog source's forced recovery,** through a replay node. The source now refuses a leader epoch from before one.
  Release 0.3 does not, and gives all batches one epoch, so nothing in its fetch response shows the loss. `link create` refuses it. Confirming the
  leader epoch after each fetch would also work, but would add a round trip to every source's latency for a release that upgrades node by node.

## Measurements

[The manual](../measurements/earlier-performance.md#links) has the runs with Kafka as the source. The machine's load average was 50 to 90 throughout.

The roofline on one host is the disk: `dd` with `oflag=direct,dsync` wrote 796 MB/s under that load, which is 265 MB/s for three replicas.
So three processes are no faster than one. A process has one worker thread, and its 1.1 to 2.4 CPU seconds a GB limit it to 400 to 900 MB/s.
It copies each batch twice, to clear its producer and into the request. That was left, since the disk binds first. The overlap of fetches
and appends was not measured by itself.

Single runs with one forklog node as the source, on a build shortly before that commit:

| Run | Result |
| --- | --- |
| One process, three, one | 245, 311 and 337 MB/s |
| All data in tmpfs: one process, three | 555 and 431 MB/s |
| Batches of one record, 100 MB | 132 MB/s, and 2.9 CPU seconds a GB |
| Latency, 12 partitions | p50 2.3 ms, p99 8.8 ms |
| Latency, 2,000 partitions | p50 7.4 ms, p99 161 ms |

On an idle machine, the p99 at 2,000 partitions was 10 to 11 ms from forklog, and 6.5 ms at the source itself, so the link was not the cause. Kafka was not run there. Busy runs had a p99 of 3.6 s from forklog and 15.3 s from Kafka, but a consumer of the source itself
(`--read-source`) had 1.9 s and 14.5 s. One librdkafka producer and one broker do not carry that load on a busy machine.

In the very first run a shard of the target lost its leader during the copy, and the script ended at that error. It did not recur in 12 later
runs. A stall of the shared disk is the guess, and was not confirmed.
