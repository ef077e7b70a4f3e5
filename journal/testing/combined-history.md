# All workloads in one history

A model-written tester ran all workloads and checkers of [the independent test](../../tests/independent/README.md) at once against one cluster of `11c0c551`.
It had 6 storage nodes in 3 racks and 2 replay nodes, each in its own network namespace and on its own ext4 volume. The cluster had TLS, authentication, follower reads and
two links, and in 3 of 4 runs a `file://` store. The tester wrote the cluster and the faults, which are not in the repository. The checkers were unchanged, but for two topic names.
The host had 32 cores, and a load average of 25 to 137.

## Counts

| In 4 runs, with 1,030 s of faults | Count |
| --- | ---: |
| Faults: kills, SIGTERM, pauses, power losses of 1 to 8 nodes, cuts, one-way cuts, links of 1 to 8 Mbit/s, frozen, full and erased disks, flipped bits and a hidden store | 71 |
| Further faults inside splits and drains | 19 |
| Acknowledgements in topics and severed forks | 1,784,436 |
| Acknowledgements in continuous forks and branches | 452,964 |
| Acknowledgements in compacted, edited and linked logs | 1,105,332 |
| Committed transactions | 43,621 |
| Records read and checked | 16.0 million |
| Promotion requests in the lineage workload | 6,773 |
| Shards at the end, from 6 | 10 to 14 |
| Violations of a check other than `progress` and `no_spurious_error` | 0 |

Those two checks had five incidents, all in librdkafka clients, and none was traced:

- An abort blocked until its producer was fenced, and a `send_offsets_to_transaction` hung. Both match [known issues](../../docs/known-issues.md#clients).
- A client had a segmentation fault.
- A consumer with `client.rack` and its own assignment stopped on all 14 partitions when three nodes were killed after one-way cuts. 60 such consumers did not repeat that in 4 minutes.
- An agent's admin client waited "for controller" for 120 s, after a power loss of all nodes and the kill of a replay node.

A node was once not ready within 70 s. In two runs, replicas installed a snapshot every 6 to 13 s for 50 s, since the leader's log had passed each one; the segments had 64 KiB.
One node exited after an EIO that the harness caused.

An exact model of forks also ran 11 times on 1 or 5 nodes, with splits, a store, stops and power losses on FUSE. Only those check the syncs of direct writes, which ext4 keeps once they have reached the device.
The model compared over 470,000 offsets without a difference, and made over 10,000 key checks, which led to three of the finds below. Its other differences in conflicts were, by reading, its own.

## Promises

| Promise | Result on `11c0c551` |
| --- | --- |
| Durability, no divergence (by its effects only), recovery of erased disks, no duplicates, the order of producers and partitions, fresh reads, follower reads, added partitions | Held in the history or the model |
| Exact forks and fork points, pinned prefixes, leases, retired names, continuous forks, a promotion's records and rights | Held in the history or the model |
| Branches, copied groups, branch points, edits, reruns, diffs by content, the records that a query reads | Held in the history or the model |
| Atomic transactions, fencing, committed reads, whole transactions in forks, compaction of topics, consumer groups | Held in the history or the model |
| Exact links, copied offsets and cut-overs; replay nodes and merged batches; uploads, eviction and outages of the store; membership changes; revocation | Held in the history or the model |
| Hung and full disks, corrupt segments, freed space, abandoned splits, repacking under a replay node, batches of 15 MB, a frozen store, one-way packet loss | Held in directed probes |
| A promotion's check finds exactly the unseen records, also with `skip_conflicts`, and no pass changes that | **Broke:** [false and missed conflicts](../bugs/promotion/deleted-transaction-refuses-narrow-fork.md) |
| A repeated promotion gets a final status | **Broke:** [503 for ever](../bugs/promotion/deleted-transaction-refuses-narrow-fork.md) after a pass or a drop |
| A slow node leads nothing within about 4 s | **Broke** for [a slow inbound link](../bugs/replication/slow-node-keeps-leading.md) |
| A split moves partitions with their forks | **Broke** [for continuous forks](../bugs/resources/split-stops-continuous-forks.md). Records, producers, groups and transactions moved correctly |
| A shard with two replicas in sync is available | **Broke** [after a rebuild without the controller](../bugs/producers/rebuilt-replica-needs-controller.md). It held with 5 of 7 nodes paused, also across a restart and a drain |
| One-node clusters, wrong clocks, changed retries, clients other than librdkafka, retention, configs, late requests, expiry, `name.reuse`, stopped forks, late conflicts, delayed requests of transactions | Not checked, or only in part |
| Failovers of links, isolation, latency, lost objects, store moves, rebuilds and balancing, forced recovery, backup, restore and upgrade, security other than revocation, limits, `minority_refuses` | Not checked, or only in part |

The [index of bugs](../bugs/README.md#later-finds) has the present state of each find.

## Eight histories with power losses

Another model-written tester recorded 8 runs of `e094e5c3`, with 1,240 s of load, and checked them with a checker of their own, which reported each of 16 mutations. The scripts are not in the repository.
23 processes used librdkafka, kafka-python, raw Kafka requests and HTTP. The clusters had 1 to 7 storage nodes, up to 2 replay nodes, TLS without authentication, a `file://` store and two links.
Four runs were on FUSE disks that discard unsynced writes. The host's load was 35 to 220, so no latency was judged.
The checker was corrected three times after a run, for documented behaviour: queries omit open transactions, a disk limit refuses forks, and a node exits after EIO.

| In 8 runs | Count |
| --- | ---: |
| Acknowledgements | 339,369 |
| Transactions | 8,046 |
| Reads, of 3.5 million records | 123,003 |
| Forks, with those of branches | 1,882 |
| Promotion reports | 1,435 |
| Faults and membership changes | 252 |
| Of those, splits | 94 |
| Of those, power losses, 26 of them on FUSE | 31 |

| Promise | Result on `e094e5c3`, with the number of checks |
| --- | --- |
| No loss (218,631), no duplicates (3.8 million), order (350,316), fresh and gapless reads (142,883) | Held |
| Reads of forks (2.2 million), fork points (9,872), promotion (1,435), copied offsets (2,734), leases (463), drops (1,204), reused names (234) | Held |
| Transactions (8,046), compaction (306,551), committed offsets and configs (5,733), linked copies (372,276) | Held |
| Queries (217,536), searches (20,505), diffs (649), timestamps, content | Held |
| Erasure of dropped records | **Broke** [on a drained node that had restarted](../bugs/security/drained-node-keeps-dropped-records.md) |
| Replication, and recovery from faults | Checked only by their effects on records |
| Authentication and grants, other clients, links' group offsets and cut-overs, latency and isolation, quotas and limits, S3, backups, forced recovery, upgrades, MCP, the console | Not checked |

The logs showed two false alarms: [of cache corruption](../bugs/replay-nodes/erased-entries-look-corrupt.md) and [of a missing object](../bugs/object-store/split-replaces-intact-object.md).
In one run kafka-python stalled on 8 of 16 partitions for 90 s or more, which was neither traced nor repeated.
Three more runs on shrinking volumes had 224,964 acknowledgements, and no lost or wrong record.
