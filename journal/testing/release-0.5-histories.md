# The recorded histories and upgrades of release 0.5

A model-written tester that wrote none of the code checked `12d53be7`. The release differs from it only in the key of kafkajs's coordinator lookups.
The runner of these histories extends `tests/independent` with checks of fetch sessions, and is not in the repository.

Five runs were started, all five finished, and none had a violation: two upgrades from release 0.4 and three recorded histories with 79 faults in all.
The binary was unchanged, the checkers were those of 77c6302d, and no limit or timeout was changed. Each run was made once. All nodes ran as separate processes on one shared host with 32 cores.

## Upgrade from release 0.4 under load

- **Cluster:** four nodes with a `file://` object store, and a second cluster of one node. Both start on release 0.4 and are upgraded node by node.
- **Load:** idempotent and transactional librdkafka producers, six transactions that stay open throughout, an exactly-once copier, compacted topics, severed and continuous forks, and links in both directions.
- **Checks:** records are compared with their acknowledgements by a live reader, after the upgrade and the links' cut-over, and again after a backup and restore.

| | Plain | With kills during splits |
| --- | --- | --- |
| Faults | 4 restarts with SIGTERM | 4 restarts with SIGKILL, each just after the start of a split |
| Splits (final shard count) | 4 (7) | 8 (11) |
| Acknowledged records | 100,988 | 102,412 |
| Compared records, in 144 comparisons of logs | 426,480 | 425,152 |
| Transactions committed / aborted on purpose | 957 / 306 | 908 / 331 |
| Transactions open throughout | 6 | 6 |
| Forks, severed / continuous | 29 / 1 | 29 / 1 |
| Failed deliveries, forced aborts, refused forks or splits | 0 | 0 |
| Duration; load average | 154 s; 77 to 251 | 154 s; 77 to 251 |
| **Violations** | **0** | **0** |

## Recorded histories

Each cluster had five storage nodes on FUSE disks that discard unsynced writes at a power loss, two replay nodes, five initial shards, TLS with authentication, racks and a `file://` object store.

### `power` (seed 11, 200 s of faults, load average 49 to 131): 0 violations

22 faults of 20 kinds: 5 power losses (three or all nodes, one of them twice in a row), 6 kill faults (one to all storage nodes, and replay nodes), 5 network partitions, a pause, an erased disk, a wrong clock, an outage of the store, a drain with a kill, and splits (5 to 7 shards).
This seed drew no bit flip and no restored copy.

| Workload | Counts |
| --- | --- |
| Topics, severed forks, groups | 279,593 acknowledged records, 492,056 read and compared, 160 forks, 548 producers, 4,231 offset commits |
| Continuous forks, promotion, HTTP, MCP | 75,157 sent records, 80 created logs, 1,091 promotion requests with 18,241 promoted records, 1,560 conditional appends, 782 searches |
| Users, branches, leases | 266 forks, 43 branches, 15,512 access checks, 7,013 keyed appends |
| Compaction, edits, reruns, queries, links | 138,883 acknowledged records, 989,658 read and compared, 2,723 committed and 1,170 aborted transactions, 350 checked forks and branches, 119 promotions, 47 kills of link processes |

### `network` (seed 12, 240 s of faults, load average 49 to 131): 0 violations

This cluster also used blob files. 32 faults of 21 kinds: 3 power losses (one during a split), 3 slow links, 5 delays or resets of client connections, 3 network partitions, 3 pauses, 2 erased disks, 2 restored copies, 2 bit flips in blob files, 2 wrong clocks, 2 outages of the store, 2 replica moves, a disk limit, and 2 further faults with splits (5 to 11 shards in all).

| Workload | Counts |
| --- | --- |
| Transactions (librdkafka, Java) | 9,921 committed and 4,340 aborted transactions, 48,948 committed records, 455,415 read and compared, 309 checked forks and 94 branches, 80 fenced producers |
| Fetch sessions and HTTP model | 52,602 acknowledged records, 17,662 fetches, 443 committed transactions, 414 deletions of records, 6,274 freshness probes, 13,706 comparisons with the model |

The checker of fetch sessions detected all 14 errors that were planted in its history.

The runner omits two known librdkafka errors, and one ordering of a group member's `leave` and lost session. The histories of `power` and `network` also pass `python -m independent check`, which omits nothing.

In `network`, one node logged two errors for a corrupt blob file when it started from a restored copy of its directory, and recovered from its peers. No node panicked.

### All four workloads together (seed 13, 200 s of faults, load average 54 to 75 during them): 0 violations

25 faults of 21 kinds: 9 power losses (two during splits, two of them twice in a row), 3 kill faults, a SIGTERM, 5 network partitions (one during a split), 2 pauses, bit flips in segments, an erased disk, a wrong clock, an outage of the store, and a drain with a kill. The shards went from 5 to 11.

| Workload | Counts |
| --- | --- |
| Topics, severed forks, groups | 323,355 acknowledged records, 620,939 read and compared, 226 forks, 697 producers |
| Continuous forks, promotion, HTTP, MCP | 100,748 sent records, 95 created logs, 1,337 promotion requests with 20,768 promoted records |
| Users, branches, leases | 354 forks, 64 branches, 22,996 access checks |
| Compaction, edits, reruns, queries, links | 169,135 acknowledged records, 1,450,845 read and compared, 3,534 committed and 1,538 aborted transactions, 518 checked forks and branches |
| Transactions | 6,483 committed and 2,804 aborted transactions, 31,911 committed records, 374,525 read and compared, 275 checked forks and 89 branches |
| Fetch sessions and HTTP model | 18,010 append requests, 13,997 fetches, 7,590 comparisons with the model; all 14 planted errors detected |

This result is with the runner's omissions. A second check of this history without them was stopped after 30 s for lack of time, and gave no result.

## Promises

"Held" means that no check saw a violation. Most checks cover only a part of their promise.

| Result | Promise |
| --- | --- |
| Held | An acknowledged record survives kills, power loss, and an erased, restored or corrupt disk. A minority acknowledges nothing. |
| Held | Retries store no duplicate. Each partition has one order, and reads are fresh, also from followers and replay nodes and in fetch sessions. |
| Held | A fork has the exact prefix, is isolated, and stays readable after retention, compaction and drops. Leases, retired names and recursive drops work. |
| Held | Continuous forks keep one order. Promotions are exactly once, and detect conflicts. |
| Held | Branches, copied groups, edits, reruns, diffs, searches and SQL agree with the records. |
| Held | Transactions are atomic, also in forks and with group offsets. Old producers are fenced, and committed readers get no aborted or open record. |
| Held | A compacted topic keeps each key's latest record, and no pass changes a fork. The two cases that were undecided on 91245406 (an HTTP page, a promotion) did not appear; the checker now allows for a pass in both. |
| Held | Groups keep their committed offsets, and no partition has two owners. |
| Held | Links copy committed records at their offsets, and the cut-over loses none. |
| Held | Splits, moves, drains, wrong clocks and outages of the object store lose nothing. |
| Held | Grants and revocations apply on each node, and the audit log has each change once. |
| Held | Release 0.4 upgrades node by node with open transactions. A backup restores the records of topics and forks. |
| Held | Nodes become ready, and moves and splits end, within the timeouts, at load averages up to 131. |
| **Broke** | None |
| Not checked | Catch-up at load averages of 140 to 200, where these histories exceeded their timeouts on 91245406 |
| Not checked | The memory limit (its three scripts were not repeated), latency, isolation under overload, throughput and scale, quotas and size limits |
| Not checked | Forced recovery, rollback, upgrades from releases before 0.4, S3, faults in a one-node cluster, the erasure deadline, TLS reload, metrics and deployment files |
| Not checked | Clients other than librdkafka, kafka-python, Java, HTTP and MCP, among them kafkajs and the Python package; all other promises |
