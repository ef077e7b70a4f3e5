# Descriptor leases

## Problem

Each fetch and append of a fork waited for a request to the controller's leader and for its quorum round. A node ran one such
request at a time, so a lookup also waited for the one in flight. That is two to three round trips before any work, and on a replay
node with a warm cache it would have been all the network time of a fetch.

## Design (`dafabe9`)

A lease covers one descriptor on one process, for 1.5 s from before its request, on the time since boot. The leader counts
1.7 s from its grant, which allows for 10% between two clocks. It keeps the leases in memory, for its term only.

**Leases end before the change is proposed.** The leader stops granting on the fork, revokes, and only then proposes, in the
same term. So a valid lease never contradicts a committed entry, and no other reader of the catalog had to change.

| Race | Why it is safe |
| --- | --- |
| A revocation overtakes its grant | The holder remembers the revocation's time for one lease, and ignores grants to earlier requests. |
| The caller of a drop disconnects after the proposal | A task of its own blocks the grants until the entry is applied. |
| Two changes of one fork | A revoked lease stays in the table, so the second change revokes it again. |
| A new leader | It waits 1.7 s before it changes a fork that is older than its term. |
| A second process with a paused one's node ID | A revocation names a random process ID. |
| Expiry | A descriptor lease ends with the time for which the fork's lease already covers uses. |
| "Not found", then success elsewhere | "Not found" needs a committed drop, which follows the end of all leases. |
| A shard refuses descriptors from before its last collection | A pin table is published 1.7 s after its snapshot, so no valid lease is older. Disk is freed about 2 s later (computed). |

The renewal and the use report are one request. The [lease clock](fork-leases.md) stays: a descriptor lease bounds a node's
*successful* uses, but failed ones also keep a fork alive, and only reports know those. The catalog's list of 65,536
invalidations is gone. A node of protocol 3 is told "none" or "all" instead, and an upgraded node takes no leases until the cluster is at 4.

## Options that were rejected

None was built or measured.

| Option | Why not |
| --- | --- |
| Commit first, and hold the acknowledgement | Lists, counts, quotas, the audit log, pins, a new topic of that name and each retry reveal the drop. Each would have to wait, and for a dead node. |
| One lease on a node's whole cache | The leader must track each node's evictions, and a new term must register everything again. Without that, a dead node delays all drops. |
| Replicate the holders | A commit for each first use. |
| Ask all nodes at a new term, instead of waiting | A removed node can still hold a lease, and the usual cause of an election is a dead node. |
| A lease for each lookup | The lookup before each drop would cause a revocation. Only uses take one. |

## Round trips of a creation and its first record

| Step | Before | After |
| --- | --- | --- |
| The parent, if it is a fork | Controller and quorum | None if it is in use there, or else the controller |
| Fork points | The leader, and its quorum for a point at the end | The same |
| Commit | Controller, quorum and sync | The same |
| Metadata of the fork | Controller and quorum | The controller, under its Raft lease |
| First fetch | Controller and quorum | None on the node that created it (`7c84bbb`), or else the controller |

A fork point at the end could rest on the shard leader's lease. That was rejected: after a hidden pause, a stale fetch is
repeated, but a stale fork point is permanent. The quorum round cannot overlap the commit either, since the commit cannot be undone.
Sending the lease with the commit's response would save one more trip, but only if Metadata goes to the creating node.

## Measurements

Three alternating runs of `85aeebd` and `24ad4db` on an otherwise idle 32-core machine. The lease and the lookup after a creation were not measured apart.

`forklog bench --profile freight --history-mb 3000 --warmup-s 3 --control-s 1 --phase-s 30`: six storage nodes and 250 tasks, so a p99 is about the third slowest.

| | Goal | Before | After |
| --- | --- | --- | --- |
| First record p50, ms | | 11.4, 12.1, 12.1 | 10.0, 10.5, 10.7 |
| First record p99, ms | 15 | 28.5, 70.7, 65.0 | 23.6, 24.2, 24.0 |
| Creation p50, ms | 1.5 | 3.17, 3.22, 3.51 | 3.15, 3.35, 3.28 |
| Creation p99, ms | 5 | 16.0, 7.3, 8.7 | 7.0, 7.0, 6.8 |
| Replay, MB/s | 450 | 447, 436, 433 | 447, 447, 448 |
| Delivery p99 with agents, ms | 5 | 7.2, 7.7, 8.8 | 7.0, 7.8, 7.2 |

`forklog bench forks`:

| | Goal | Before | After |
| --- | --- | --- | --- |
| `--only width --replay-nodes 1`, at the end, p50, ms | 1.5 | 1.33, 1.47, 1.46 | 1.52, 1.44, 1.43 |
| The same, p99, ms | 5 | 3.5, 3.0, 3.3 | 3.4, 2.7, 3.0 |
| The same at a timestamp, p50, ms | 1.5 | 1.07, 1.15, 1.09 | 1.27, 1.17, 1.18 |
| `--only rate`, creations a second | 40,000 | 29,552, 29,848, 29,146 | 28,805, 29,751, 27,617 |
| The same with `--nodes 60 --rate-forks 100000` | 40,000 | 24,729, 26,800, 23,859 | 26,658, 26,157, 26,362 |

The goals under load are missed. A creation has the same round trips at 1.4 ms idle and at 3.2 ms under load, so the rest is waiting for
threads and the shared disk; it was not traced. Back-to-back creations at a timestamp lost 0.1 ms, probably to the lookup after each.

The creation rate was below its goal before this change; release 0.1 reached 42,000. In a profile on a busy machine, the leader's two
largest symbols were `Catalog::apply` and the lookup of late requests (`check_effect`), together a ninth of its background threads. See [the creation rate](../measurements/fork-creation-rate.md).
The rate of drops was not measured.

## What failed

The delay of the pin table made `recovery_drops_forks_of_lost_records_and_trims_no_new_record` fail. A table from before a forced
recovery has the old start offsets, and the recovered shard trimmed new records to them. The window had been the table's 1 to 10 s.
The controller now refuses a table that is older than the last rewind.

Two scenarios depended on the old timing. One expected an isolated node to refuse at once, and now waits for its leases to end.
The other searched for a race by chance, and now builds it with a fork point that needs no quorum.

A review found the second as strict as before, and the first too lax. It waited 2 s, where the documented leases add up to 1,905 ms,
and it no longer checked a response during the leases. It now requires the fork or a retriable error at once, and the error at 1,905 ms.
