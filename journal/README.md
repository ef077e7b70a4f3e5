# Journal

Each entry records one decision, measurement or bug as it was understood then: the problem, the options with their numbers, and what
failed. Later work can replace a design, so the [manual](../docs/README.md) is the description of today's product.
The entries on single bugs have [their own index](bugs/README.md).

## Design decisions

- [A memory limit that holds](decisions/memory-limit.md)
- [A promotion states which records it means](decisions/promotion-record-limits.md)
- [A Python handle never forgets a lost record](decisions/python-delivery-failures.md)
- [A resend that cannot be compared is refused](decisions/unchecked-resends.md)
- [A router in front of the Raft host](decisions/shard-router.md)
- [A second connection for large entries](decisions/bulk-lane.md)
- [Replication in rounds](decisions/replication-rounds.md)
- [One entry for each shard and round](decisions/merged-entries.md)
- [One runtime for each production thread](decisions/production-threads.md)
- [Abandoned member IDs](decisions/abandoned-member-ids.md)
- [Authentication and authorization](decisions/authentication.md)
- [Bounding request decoding](decisions/request-decoding.md)
- [Branches, quotas and the audit log](decisions/branches-and-quotas.md)
- [Broker aliases for librdkafka](decisions/broker-aliases.md)
- [Changing a group's members](decisions/membership-change.md)
- [Clients' problems in the status](decisions/client-problems.md)
- [Compact history](decisions/compact-history.md)
- [Misses of a small replay cache](decisions/cache-admission.md)
- [Confirming reads](decisions/read-confirmation.md)
- [Consumer groups: scopes and failover](decisions/consumer-groups.md)
- [Continuous forks](decisions/continuous-forks.md)
- [Controlling fork work](decisions/isolation-control.md)
- [Controlling production's tail](decisions/tail-control.md)
- [Seeing loss on a node's own link](decisions/link-limit.md)
- [Deduplication by content](decisions/content-deduplication.md)
- [Deleting objects](decisions/object-deletion.md)
- [Descriptor leases](decisions/descriptor-leases.md)
- [Erasing dropped data](decisions/erasing-dropped-data.md)
- [Fewer fetch responses](decisions/fetch-coalescing.md)
- [Figures that showed 0 for an unknown value](decisions/unknown-figures.md)
- [Final answers from an old cluster map](decisions/map-confirmation.md)
- [Follower reads](decisions/follower-reads.md)
- [Finishing work in overload](decisions/overload.md)
- [Fork descriptors](decisions/fork-descriptors.md)
- [Fork names that others expect](decisions/fork-names.md)
- [Format compatibility](decisions/format-compatibility.md)
- [Forming a cluster once](decisions/cluster-formation.md)
- [Forwarding appends from replay nodes](decisions/append-forwarding.md)
- [Following another cluster with links](decisions/links.md)
- [Gap batches](decisions/gap-batches.md)
- [Compaction](decisions/compaction.md)
- [The coordinator of transactions](decisions/transaction-coordinator.md)
- [Delayed messages of transactions, and waking librdkafka](decisions/transaction-delays.md)
- [Committed reads, and transactions in forks](decisions/committed-reads.md)
- [Generated names](decisions/generated-names.md)
- [Group requests through replay nodes](decisions/group-proxy.md)
- [Handover and failover](decisions/failover.md)
- [Hiding a handover from clients](decisions/handover.md)
- [Hard-linked copies of a data directory](decisions/hard-links.md)
- [How a WAL commit reaches the disk](decisions/wal-io.md)
- [How long faults may delay a fork's expiry](decisions/expiry-delay.md)
- [HTTP, MCP and the console](decisions/http-interfaces.md)
- [I/O scheduler](decisions/io-scheduler.md)
- [Idempotency keys](decisions/idempotency-keys.md)
- [Keeping forks out of production's disk space](decisions/disk-protection.md)
- [One disk account for entries, snapshots and the WAL](decisions/disk-account.md)
- [Key filters](decisions/key-filters.md)
- [Late requests](decisions/late-requests.md)
- [Layers of the server](decisions/server-layers.md)
- [Leaders and rebuilds during failures](decisions/recovery-planning.md)
- [Linger on a timer with 1 ms ticks](decisions/client-linger.md)
- [Local cluster launcher](decisions/local-cluster-launcher.md)
- [Making stock clients leave a node](decisions/client-failover.md)
- [Matching S3's behavior](decisions/s3-behavior.md)
- [Finding slow nodes](decisions/slow-nodes.md)
- [Millions of short-lived producers](decisions/producer-archive.md)
- [Metadata of uploaded history](decisions/object-metadata.md)
- [One admission path](decisions/admission-path.md)
- [One cut link between two nodes](decisions/cut-links.md)
- [One harness for the Python tests](decisions/one-test-harness.md)
- [One read of the map, and one lease](decisions/map-freshness.md)
- [Only a command restores a cluster](decisions/restores.md)
- [Ordering late requests without wall clocks](decisions/request-order.md)
- [Few Raft peers](decisions/few-peers.md)
- [The rate of a rebuild](decisions/rebuild-rate.md)
- [Partition ranges on few leaders](decisions/partition-locality.md)
- [Partitions that a fetch response leaves out](decisions/fetch-response-limits.md)
- [Placing replicas and leaders](decisions/placement.md)
- [Positions under a reused name](decisions/reused-names.md)
- [Promotion](decisions/promotion.md)
- [Splitting shards](decisions/shard-splits.md)
- [Reading objects](decisions/object-reads.md)
- [Reads on replay nodes](decisions/replay-reads.md)
- [Recovery of a replica that has forgotten something](decisions/replica-recovery.md)
- [Reloading certificates](decisions/certificate-reloading.md)
- [Removing protocol versions 2 to 4](decisions/oldest-protocol-version.md)
- [Retired names and continued offsets](decisions/retired-names.md)
- [Revoked sources and fork trees](decisions/fork-trees.md)
- [Replay from the disk](decisions/replay-read-path.md)
- [Routing to replay nodes](decisions/replay-routing.md)
- [Segment layout](decisions/segment-layout.md)
- [The answer to a gap in a producer's sequence](decisions/sequence-gaps.md)
- [The backlog of wide fork appends](decisions/fork-append-backlog.md)
- [The chunk cache of replay nodes](decisions/replay-cache.md)
- [The client's design](decisions/client-design.md)
- [The consumer group protocol (KIP-848)](decisions/consumer-protocol.md)
- [The group state of agents](decisions/group-state-quota.md)
- [The limits on a segment copy](decisions/catch-up.md)
- [The partition of a key is a config](decisions/partitioner-config.md)
- [The parts of a Kafka connection](decisions/broker-connection.md)
- [The Python package and the timings of the clients](decisions/python-package.md)
- [The Python package stops its producers before `os.fork`](decisions/python-child-processes.md)
- [The Raft host](decisions/raft-host.md)
- [Thread model](decisions/thread-model.md)
- [Time](decisions/cluster-time.md)
- [Times in fork configs](decisions/postdated-records.md)
- [Uploading history](decisions/object-store.md)
- [Validating record batches](decisions/batch-validation.md)
- [Variant numbers and tagged fields](decisions/extensible-encoding.md)
- [WAL format and write path](decisions/wal-format.md)
- [What each isolation mechanism gains](decisions/isolation-mechanisms.md)
- [When a fork may expire](decisions/fork-leases.md)
- [Where a branch at a past time starts its groups](decisions/branch-points.md)
- [Where the edits of a fork are stored](decisions/edit-layers.md)
- [How one append reaches many partitions once](decisions/keyed-appends.md)
- [What an unfinished promotion stores, and how it skips conflicts](decisions/promotion-jobs.md)
- [How a diff by content bounds its memory](decisions/content-diff.md)
- [Which engine runs SQL](decisions/sql-engine.md)
- [Whether catch-up needs a congestion controller](decisions/catch-up-limits.md)
- [Which replica serves forks](decisions/fork-serving.md)
- [Who owns a prefix](decisions/prefix-ownership.md)
- [With `acks=0`, every routing error closes the connection](decisions/acks-zero-errors.md)
- [Writing large batches once](decisions/write-once.md)

## Measurements

- [Benchmark method](measurements/benchmark-method.md)
- [Agents beside production on one host](measurements/agents-on-one-host.md)
- [Measuring replay nodes on separate machines](measurements/replay-measurements.md)
- [Metadata at full scale](measurements/metadata-scale.md)
- [One node's load at full scale](measurements/node-load.md)
- [What each of the relay's three ideas gains alone](measurements/relay-ideas.md)
- [Twelve machines with stock clients](measurements/twelve-machines.md)
- [The full load on sixty machines](measurements/sixty-machines.md)
- [Stock clients on machines](measurements/stock-clients-on-machines.md)
- [librdkafka's latency on one host](measurements/librdkafka-latency.md)
- [Release 0.3.0 against its rooflines](measurements/release-0.3-rooflines.md)
- [Retention at scale](measurements/retention-at-scale.md)
- [Round trips in the creation of a fork](measurements/fork-creation-latency.md)
- [Sources of WAL sync latency](measurements/wal-tail-latency.md)
- [Tail latency of production](measurements/tail-latency.md)
- [The baseline](measurements/baseline.md)
- [The cost of a large cluster](measurements/cluster-scale.md)
- [The cost of release 0.4](measurements/release-0.4-cost.md)
- [The independent check of release 0.4](measurements/release-0.4-check.md)
- [The CPU cost of the correctness fixes](measurements/correctness-cost.md)
- [The rate of fork creations](measurements/fork-creation-rate.md)
- [The figures of release 0.4, and ingest against Kafka](measurements/release-0.4-figures.md)
- [Failures and growth in release 0.4](measurements/release-0.4-failures.md)
- [What the fixes after release 0.4 cost together](measurements/cost-of-fixes.md)
- [Where the time goes in the main job](measurements/where-the-time-goes.md)
- [Peak memory under a cgroup limit](measurements/memory-under-cgroup.md)
- Earlier figures from the manual: [latency, isolation and forks](measurements/earlier-performance.md), [Kafka](measurements/earlier-comparison.md), [60 machines](measurements/earlier-scale.md),
  [forks at scale](measurements/earlier-forks-at-scale.md), [replay nodes](measurements/earlier-replay-nodes.md), [the object store](measurements/earlier-object-store.md) and [continuous forks](measurements/earlier-continuous-forks.md)

## Testing and reviews

- [An independent fault test with stock clients](testing/independent-check.md)
- [All workloads in one history](testing/combined-history.md)
- [Bugs found by reading](testing/code-reviews.md)
- [Design review](testing/design-review.md)
- [Faults on separate machines](testing/fault-campaign.md)
- [Fuzzing](testing/fuzzing.md)
- [Generating late requests, reused names and reused sequences](testing/reuse-generators.md)
- [Known faults of Kafka-compatible brokers, and their tests](testing/kafka-client-pitfalls.md)
- [librdkafka's integration tests](testing/librdkafka-suite.md)
- [New seeds for release 0.4](testing/release-0.4-seeds.md)
- [Paths that disagreed](testing/path-agreement.md)
- [Planted bugs: can the checks fail?](testing/planted-bugs.md)
- [Recreated topics, keys and late requests on real processes](testing/recreated-topics.md)
- [Simulator: our own runtime, disk and network instead of turmoil](testing/simulator.md)
- [Testing stock producers under faults](testing/client-fault-matrix.md)
- [The handlers against Kafka's protocol](testing/protocol-review.md)
- [The history checker](testing/history-checker.md)
- [The testers' checks of release 0.5](testing/release-0.5-check.md)
- [The recorded histories and upgrades of release 0.5](testing/release-0.5-histories.md)
- [Upgrades from 0.4 under faults](testing/upgrade-from-0.4.md)
- [What the code assumes of raft-rs and of Linux](testing/durability-review.md)
