# The recorded histories and upgrades of release 0.5

A model-written tester that wrote none of the code checked `199502d4`, with the unchanged binary and that commit's checkers.
The runner of these histories extends `tests/independent` with checks of fetch sessions, and is not in the repository.

Nine runs were started: three upgrades from release 0.4, and six recorded histories with 63 faults in all. **No check found a lost or repeated record.**
The upgrades and one history had no violation. The other five histories had seven: three timeouts of a catch-up or a move, one late expiry, one known error of librdkafka, and two that the records attribute to the checkers.

Each run was made once, with a new seed, and every run that was started is listed. All nodes ran as separate processes on one host with 32 cores, which CI and builds also used.
Its load average was above 125 for nearly the whole time, and up to 286. So catch-ups were slow, and the histories have fewer faults and operations than the three on `12d53be7`, which had 79 faults and no violation at load averages up to 131.

## Upgrade from release 0.4 under load

- **Cluster:** four nodes with a `file://` object store, and a second cluster of one node. Both start on release 0.4 and are upgraded node by node.
- **Load:** idempotent and transactional librdkafka producers, six transactions that stay open throughout, an exactly-once copier, compacted topics, severed and continuous forks, and links in both directions.
- **Checks:** records are compared with their acknowledgements by a live reader, after the upgrade and the links' cut-over, and again after a backup and restore.

| | Plain | With kills during splits | With a rollback |
| --- | --- | --- | --- |
| Faults | 4 restarts with SIGTERM | 4 restarts with SIGKILL, each just after the start of a split | 12 restarts with SIGKILL: to 0.5 at protocol version 6, to 0.4, and to 0.5. Each pass erases a disk and drains a node. |
| Splits (final shard count) | 4 (7) | 8 (11) | 4 (7) |
| Acknowledged records | 107,953 | 133,820 | 238,146 |
| Compared records (comparisons of logs) | 439,079 (140) | 508,672 (140) | 1,061,488 (268) |
| Transactions committed / aborted on purpose | 973 / 330 | 1,042 / 375 | 1,788 / 701 |
| Transactions open throughout | 6 | 6 | 6 |
| Forks, severed / continuous | 28 / 1 | 28 / 1 | 60 / 1 |
| Refused forks | 1 | 1 | 1 |
| Failed deliveries, forced aborts, refused splits | 0 | 0 | 0 |
| Duration | 157 s | 194 s | 312 s |
| **Violations** | **0** | **0** | **0** |

The refused fork is new since `12d53be7`. It was at the end of a linked topic with transactions, after the last node's upgrade and while the link's process was still of release 0.4.
[The guide](../../docs/guide/links.md) describes that refusal. The next two forks of that topic, with a current process, succeeded.

## Recorded histories

Each cluster had five storage nodes on FUSE disks that discard unsynced writes at a power loss, two replay nodes, five initial shards, TLS with authentication, racks and a `file://` object store.

| Seed | Workloads | Faults | Violations |
| --- | --- | --- | --- |
| 701 | All four | 2: two power losses of all nodes in a row, and an erased disk. A timeout ended the faults. | **1** (`progress`) |
| 702 | `transactions` and sessions, with blob files | 19: 3 power losses (one during a split), 3 network partitions (one during a split), 2 slow links, 2 pauses, delayed client requests, an erased disk, a restored copy, a bit flip in a blob file, a wrong clock, an outage of the store, a replica move, a disk limit, and further splits (5 to 11 shards in all) | **1** (`no_spurious_error`) |
| 703 | `default` and `derived` | 7: 2 power faults (three nodes; all nodes twice in a row), 2 kill faults, a pause, bit flips in a segment, and a wrong clock. A timeout ended the faults. | **2** (`progress`, `retention`) |
| 704 | All four | 8: 2 power faults (one node; all nodes twice in a row), 3 kill faults, a pause, an erased disk, and an outage of the store | **2** (`single_owner`, `sequential_model`) |
| 705 | `derived` and `transactions` | 23: 9 power faults (one during a split), 5 network partitions (one during a split), 2 kill faults, 2 pauses, a SIGTERM, a drain with a kill, a restored copy, an outage of the store, and further splits (5 to 11 shards in all) | **0** |
| 706 | All four, at a quarter of the `default` workload's rate | 4: 3 network partitions, and splits with kills or pauses. A timeout ended the faults. | **1** (`progress`) |

| Seed | 701 | 702 | 703 | 704 | 705 | 706 |
| --- | --- | --- | --- | --- | --- | --- |
| Topics: acknowledged records | 143,105 | | 155,435 | 308,058 | | 232,693 |
| Topics: records read and compared | 226,927 | | 248,844 | 489,759 | | 331,320 |
| Topics: severed forks | 52 | | 65 | 118 | | 124 |
| Lineage: sent records | 25,729 | | 32,917 | 61,647 | | 66,267 |
| Lineage: promoted records | 557 | | 4,122 | 2,616 | | 9,285 |
| Users and leases: access checks | 2,196 | | 3,725 | 7,058 | | 10,280 |
| Compaction and links: acknowledged records | 83,629 | | 78,927 | 181,078 | 85,984 | 144,825 |
| Compaction and links: records read and compared | 438,634 | | 506,331 | 1,062,375 | 435,688 | 847,294 |
| Compaction and links: checked forks and branches | 147 | | 143 | 356 | 147 | 279 |
| Transactions: committed / aborted | 949 / 441 | 1,955 / 828 | | 2,539 / 1,195 | 1,034 / 473 | 2,677 / 1,199 |
| Transactions: records read and compared | 109,309 | 183,733 | | 288,699 | 99,376 | 265,329 |
| Transactions: checked forks and branches | 162 | 231 | | 382 | 143 | 340 |
| Sessions: fetches | 3,389 | 12,210 | | 8,843 | | 7,170 |
| Sessions: comparisons with the HTTP model | 308 | 3,564 | | 1,716 | | 1,606 |

In each of the four checked histories with sessions, that checker detected all 14 planted errors. No node panicked.
With seed 702, one node logged three errors when it started from a restored copy of its directory, and recovered from its peers. With seed 705, one node logged a missing object, which was not investigated.

### Violations

| Seed | Check | Observation | Assessment |
| --- | --- | --- | --- |
| 701 | `progress` | The erased node was not ready after 120 s. It installed four snapshots of shard 2 in two minutes. | An [earlier observation](../bugs/testing/unreproduced-observations.md) on overloaded hosts, and still open. The clients finished. |
| 703 | `progress` | After only a restart with SIGTERM, a node was not ready after 120 s. It installed three snapshots of shard 0. | The same. Each snapshot was about 1,900 entries after the previous one, so the leader probably truncates its log before the replica has caught up. |
| 703 | `retention` | With `retention.ms=15000`, 30 records of one partition remained 56 s after their acknowledgement. | The timeout interrupted the clock fault, so one node's clock stayed 40 s ahead. That explains expiry after 55 s, but no control run confirmed it. |
| 702 | `no_spurious_error` | An `abort_transaction` of librdkafka began as a node was cut off, blocked for 60 s, and ended with `_FENCED`. The transaction was aborted. | It matches the blocked abort of the [known issues](../../docs/known-issues.md). |
| 704 | `single_owner` | A classic member was assigned a partition 1.6 s before its former owner recorded `leave`. | An error of the checker. That owner had lost its session in a power loss of all nodes, and recorded `lost` 1.4 ms after `leave`. |
| 704 | `sequential_model` | A fork ended at offset 39 instead of 38, and showed 8 records beyond the model's last stable offset. | An error of the model, which has no transaction timeout. The open transaction was 66 to 71 s old, with a timeout of 60 s, and its producer then got `_FENCED`. The extra offset fits the abort marker. Not repeated. |
| 706 | `progress` | After splits, a replica's move had not ended after 120 s. Shard 2 had six snapshots installed. | Like seeds 701 and 703. |

### Exemptions

The runner no longer omits the two known librdkafka errors, or the ordering of a group member's `leave` and lost session. These allowances remain, as found by reading the runners and checkers:

| Where | Allowance |
| --- | --- |
| History runner | Nodes have 120 s to become ready, instead of the 60 s of `tests/independent`. With 60 s, seed 704 would also violate `progress`: two of its faults took 88 and 71 s. |
| History runner | After a timeout it injects no further fault, and still checks the history. `minority_refuses` applies only while at most one storage node is available. |
| Sessions | Retriable errors, the session errors 70 and 106, a failed transaction, HTTP 429 and 503, and a fork that the pin budget refuses are no violations. A replay node may report an old high watermark while the reader is below it. Records below a start offset are taken from their acknowledgements. |
| `default` | Failed requests are no violations, except for fatal errors, errors of access, and wrong answers about a log's existence. A classic member may lose its session, and a lost assignment does not count for `single_owner`. An unacknowledged commit may take effect late. |
| `default` | `retention` checks only each partition's last answer, with 15 s of tolerance. ListOffsets for an unknown name is not checked, since librdkafka caches it. The pin budget may refuse a fork. |
| `transactions` | Errors of producers that are fenced or abandoned on purpose are no violations. A transaction with an unknown outcome may commit or abort. |
| `derived` | A creation may be refused for seven documented causes, if the request or a fault meets the condition. A branch at a past time may lack the last 15 s. A live reader may miss an expired tombstone, and the check `keys` a record that a pass can have removed. |
| `default` and `derived` | A continuous fork may stop after a disk fault. No run with these workloads had one. |
| Upgrade runner | Refused forks and splits, forced aborts of short transactions, and failed deliveries in transactions are counted, and are no violations. The table has those counts. Compacted topics may lack superseded records, and forks the transactions that were open at their creation. |

## Promises

"Held" means that no check saw a violation, apart from the two errors of the checkers with seed 704. Most checks cover only a part of their promise.

| Result | Promise |
| --- | --- |
| Held | An acknowledged record survives kills, power loss, and an erased, restored or corrupt disk. A minority acknowledges nothing. |
| Held | Retries store no duplicate. Each partition has one order, and reads are fresh, also from followers and replay nodes and in fetch sessions. |
| Held | A fork has the exact prefix, is isolated, and stays readable after retention, compaction and drops. Leases, retired names and recursive drops work. |
| Held | Continuous forks keep one order. Promotions are exactly once, and detect conflicts. |
| Held | Branches, copied groups, edits, reruns, diffs, searches and SQL agree with the records. |
| Held | Transactions are atomic, also in forks and with group offsets. Old producers are fenced, and committed readers get no aborted or open record. |
| Held | A compacted topic keeps each key's latest record, and no pass changes a fork. |
| Held | Groups keep their committed offsets, and no partition has two owners. |
| Held | Links copy committed records at their offsets, and the cut-over loses none. |
| Held | Splits, moves, drains, wrong clocks and outages of the object store lose nothing. |
| Held | Grants and revocations apply on each node, and the audit log has each change once. |
| Held | Release 0.4 upgrades node by node with open transactions, and can be rolled back at protocol version 6. A backup restores the records of topics and forks. |
| **Broke** | A node becomes ready within the timeout: seeds 701 and 703, on the overloaded host. So did the end of a move, with seed 706. |
| **Broke** | No transactional call fails without cause: seed 702, by the known issue of librdkafka. |
| **Broke** | Expired records are gone within 15 s: seed 703, while a node's clock was 40 s ahead. |
| Not checked | Catch-up with the `default` workload on a host that is not overloaded. So these runs cannot exclude that it has become slower since `12d53be7`. |
| Not checked | The memory limit, latency, isolation under overload, throughput and scale, quotas and size limits |
| Not checked | Forced recovery, upgrades from releases before 0.4, S3, faults in a one-node cluster, the erasure deadline, TLS reload, metrics and deployment files |
| Not checked | Clients other than librdkafka, kafka-python, Java, HTTP and MCP, among them kafkajs, which the last fixes concern, and the Python package; all other promises |
