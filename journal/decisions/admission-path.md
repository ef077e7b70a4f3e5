# One admission path

**Problem.** The memory limit measured the process and shrank caches, but only fork requests and fork responses waited
for memory. Four ordinary floods passed a limit of 256 MiB. `tests/isolation/test_memory_limit.py` runs each on three nodes beside a
production producer.

| Highest `VmHWM` of a node, MiB | `04265a5`, release build | `c5e2e92`, dev build |
| --- | --- | --- |
| 20 agents each create 300 forks of 2,000 partitions in one call | 1,976, and forks were refused | 121, with eight listings afterwards |
| 60 first frames of 15 MB from an agent | 816 | 71 |
| The same from a service | 747 | 83 |
| 30 producers of one 15 MB batch | 348 | 225 |
| 60 consumers rewind 48 partitions | 380 | 208 |

Each figure is one run on a busy host. In the second column each node had a cgroup of 256 MiB, and none was killed.

## Causes

- CreateTopics was charged as one request, and ran 256 entries at once, each with several copies of every partition.
- Without SASL, the client ID is inside the frame, so a first frame counted as production, which had no budget.
- HTTP had its own table of costs and its own semaphore. The same administration request cost an eighth over Kafka.

## Design

`LogAccess::admit_fork_work` charges time, and `LogAccess::reserve_memory` charges bytes. Every front end calls these two.

| Option | Assessment |
| --- | --- |
| One budget for each class | A creation holds memory while its point query waits for more, which deadlocks. Not measured. |
| A budget for each use, acquired in a fixed order | Chosen. The shares add up to more than the limit leaves, and the caches shrink if several are in use. |
| Fewer concurrent entries in one request | Does not bound the number of requests or their width. Not measured. |
| Reserve a frame as its bytes arrive | Incomplete frames can fill the budget, and then none completes. Not measured. |
| Let a stalled client keep its buffer outside the budget | Release 0.1 did so for services. It has no bound. |
| Close a stalled connection while others wait | Chosen. Each stalled holder delays the waiters by up to 2 s, so requests of 2 MiB or more have their own budget. |

A fetch from segments takes a quarter of the free budget, so responses shrink before any waits. A plan does not know the size
of a sealed batch, so the estimate uses the largest batch of the connection's last read, and at first 16 MiB or the chunk.

Requests of up to 32 KiB and fetches from the write cache reserve nothing. A larger production request costs a semaphore
operation and two allocations. That CPU time was **not measured**.

## What the first version missed

`e0de172` had the budgets alone.

- The flood of batches reached 262 MiB in one run. The metrics showed up to 111 MiB of freed pages: with a background
  thread, jemalloc also keeps freed allocations of over 8 MiB for the decay time. They are now returned at once. The highest node
  of 12 runs had 219 to 252 MiB before, and 209 to 227 after. The flood took 2.9 to 3.6 s before, and 2.6 to 3.1 s after; the runs did not alternate.
- Listings of 600,000 partitions, one at a time, took a node from about 90 to 235 MiB. Encoding one topic at a time gave 121 and 128.
- A first test of rewinding consumers passed on release 0.1, with 226 MiB. It had 192 MB of history and four start offsets; the
  present one has 864 MB and twenty.

## Decoded requests, responses and peers

200 agents each sent a DeleteTopics request of 16 KB with 16,000 names. Within a minute a node took 399 MiB before `dbe63dc`, and 160
after (one run each; a release and a dev build). An agent's request is now decoded, counted, and if it is large dropped and decoded again once it has its memory. A bound from
the frame's size alone would overcharge an append a hundredfold. A fork response reserves its real size once it is encoded, and a
peer's fork request before it is read. Reads, offsets and fork points are charged by their time on the replication thread. The CPU cost of this was not measured.

Agents could disconnect a stalled production reader in one way. A service's connection that had used only forks served its first fetch of
a topic on the fork pool, as a fork response. A simulator scenario now covers that, and fails without the fix.

With a cgroup of 256 MiB for each node (`TEST_MEMORY_CGROUP=DIRECTORY pytest tests/isolation/test_memory_limit.py`, dev build, one run), no node was killed and
production had no error. The nodes enter the cgroup after their start, so it omits their first pages, which `VmHWM` includes.

| Flood | Highest `VmHWM`, MiB |
| --- | --- |
| 4,000 groups commit 2,000 partitions once | 85 |
| The same commits in four groups | 136 |
| Wide forks; first frames | 120; 88 |
| Large batches; rewinding consumers | 222; 200 |

`bench` has the group floods as `group-flood` and `commit-loop`. With four agents and 2,000 partitions, production had no error. Its p99 in
alternating phases of 6 s, without and with agents, was 15, 9, 10 and 10 ms under the first, and 6, 8, 42 and 14 ms under the second.
That is one run each, of a dev build on a busy host without the cgroup: it excludes the former 200 to 870 ms, and gives no ratio.

`tests/isolation/test_admission.py` fails for planted omissions: of ListGroups, and of `GET /v1/cluster`.

## Work on the replication thread

The shard service's calls, mirror syncs, tiering, the apply of shard commands and checkpoints were read for growth. Nothing here was
**measured**. The catalog's state machine, the Raft host's own work and read plans were not read.

| Grew with | Work | Now, in one call |
| --- | --- | --- |
| The named forks | DescribeLogDirs | 256 forks |
| Waiting readers | Removal of cancelled watchers | 1,024 watchers and logs of each of two tables |
| Segments after an index | `CountSegments` | 4,096 segments |
| Unused objects | Search for expired objects | 512 objects |

A hash table's iteration cannot be resumed, and a `BTreeMap` would add a search to each append. So the watchers are in an `IndexMap`,
which a cursor sweeps downwards.

| Already bounded | In one call or entry |
| --- | --- |
| Listings | 2,000 owners, 4,096 segments or 1,024 groups |
| `TrimLogs` and `DropOwners` | About 512 logs, pins and offsets, but all logs of one owner; 1,024 chunks and producers |
| `ExpireGroups` | 64 groups |
| `take_checkpoint` | It is due at 512 changed logs, 1,024 changed groups or 16,384 changes. Another thread encodes the groups. |
| The deltas of a mirror sync | About 1,024 items and 512 KiB |
| `Promote` | Its staged batches, and a list of up to 1,024 promotions |

| **Still grows** | With | When |
| --- | --- | --- |
| Copy of the object table | A shard's resident objects and manifests, so with history | Each sweep of the store |
| `find_foldable_chunks` | The manifests of all topics' logs | Each search for chunks to fold |
| `list_expired_copies` | Logs with an unexpired local copy, forks' tails included | Each eviction pass |
| `FenceUploads` | All logs of the shard | Once, when a store is first used |
| Scan of a mirror's logs for unsealed records | The logs that one replay node mirrors | Its first sync after each checkpoint |
| A sync's subscription changes and deferred logs | The changed logs of one mirror | Each sync |
| Removal of a subscription | The logs that one replay node mirrors | Its expiry, or a lost sync |
| Notification of all watchers and mirrors | Waiting readers and mirrored logs | `CloseTopic`, and a loss of leadership |
| Notification of a log's watchers | Its direct readers, not those of its continuous forks | Each append |
| Compaction of a log's continuous watchers | Those watchers | When their list is full; amortized constant |
| Copy or comparison of the stop table; `StopForks` | Stops that a live fork uses; `StopForks` with their square | Each sync; each stop |
| Scan of a producer table | The log's producers | Expiry, compaction and drop |
| Retention, disk samples and the collector's list | Topics and their partitions, not forks | Each pass |
| Retention's search, and removal or replacement of chunks | The log's pages, of 128 chunks each | A shorter retention; each trim or upload |

## Not accounted

- Services' decoded requests, the decoded form of a waiting JoinGroup or SyncGroup, and of a peer's request.
- A listing above 128 KiB, between its encoding and its reservation.
- Responses to peers, other than records for a replay node, are bounded only by their requesters' budgets.
- Applying an entry, and group reads, are charged by bytes and constants. A replay node's reads of the catalog are not paced.
- A stalled production reader keeps up to 16 MiB of batches alive after the write cache evicts them.
- A service's first request on a connection returns its production memory once it proves to be fork work.
