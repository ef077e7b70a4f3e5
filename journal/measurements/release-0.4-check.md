# The independent check of release 0.4

A model that wrote none of the server code listed the manual's promises, extended [the independent test](../../tests/independent/README.md) to
those of release 0.4, and ran it on a release build of `d11c9168`. All nodes and clients shared one 32-core machine with compilers and other tests.

15 complete runs had 260 faults, 2,698,599 acknowledged records and 49,097 transactions. None lost a record or read a wrong one.
They found one wrong answer, which was fixed afterwards: a node that started on an old copy of its disk served a revoked user's first requests.

## Promises

| Promise | Result on `d11c9168` |
| --- | --- |
| Durability, no duplicates, one order, fresh reads, no divergence | Held, also with follower reads, replay nodes and the retries of thousands of producers |
| Transactions: all or none, offsets, fencing; committed reads | Held |
| Exact forks, continuous forks, promotion, pinned prefixes, no stale names | Held |
| Compaction, edits, reruns, branch points, queries, diffs between forks | Held |
| Exact links, from and to a forklog cluster without faults | Held |
| Fork leases and expiry, consumer groups, grants, audit log | Held |
| Records across a rolling upgrade from 0.3 | Held |
| Revocation | **Broke** twice in one run, on nodes that had just started on a copy. See finding 8. |
| Only a timeout or the producer aborts a transaction | **Broke** in 2 of 35,793 transactions of `--transactions`. Both are librdkafka's [known issues](../../docs/known-issues.md#clients): a blocked abort, and `_DESTROY_BROKER`. |
| Expired records are gone within 15 s | **Broke** in one run, after `shift_clock`. That fits the known pause after a clock that runs ahead; the offset was not recorded. |
| Nodes are ready 60 s after a fault | Held in the 15 runs. **Broke** in 8 others, which had almost no CPU time. |
| No late requests | Checked only for transactions, by a script |
| Backup and restore | Checked once by a script, with splits, bases, edits, links and an open transaction |
| Production first, quotas, forced recovery, S3, links from Kafka, more than four storage nodes | Not checked |
| A direct write is synced before its acknowledgement | Not checked: `--power-loss` discards only dirty pages and the file system's journal |

## Runs on `d11c9168`

Each is `python -m independent run --set segment_size_kb=64 --set memory_limit_mb=512 --set scrub_interval_ms=20000`, with the data in memory-backed files.
"All" is `--secure --replay-nodes 2 --object-store --shift-clocks --power-loss --follower-reads`. "Disks" adds `--faults` with the three power losses, `shift_clock`,
`split_shards`, `restore_copy`, `restore_in_place` and `hide_store_and_erase`. With `--transactions`, the records are the committed ones. The 15 runs had 31 power losses.

| Workload | Options | Seed | Seconds | Faults | Records | Transactions | Result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| Default | All | 501 | 330 | 37 | 1,066,129 | | `retention` |
| Default | All, disks | 611 | 65 | 9 | 268,168 | | Passed |
| Default | All | 621 | 65 | 8 | 252,471 | | Passed |
| Default | Upgrade from 0.3, TLS, a replay node, store, power loss | 641 | 200 | 22 | 581,470 | | `revocation` |
| Transactions | All | 502 | 300 | 17 | 10,990 | 3,248 | Passed |
| Transactions | All | 505 | 330 | 47 | 50,670 | 14,821 | `no_spurious_error` |
| Transactions | All, disks | 612 | 65 | 10 | 15,752 | 4,583 | Passed |
| Transactions | All | 622 | 65 | 8 | 13,592 | 3,877 | Passed |
| Transactions | All | 632 | 65 | 9 | 14,580 | 4,226 | Passed |
| Transactions | TLS, power loss, moves, splits | 642 | 55 | 9 | 17,498 | 5,038 | Passed |
| Derived | All | 503 | 330 | 48 | 216,411 | 6,966 | Passed |
| Derived | All, disks | 613 | 65 | 9 | 52,230 | 1,720 | Passed |
| Derived | All | 623 | 65 | 11 | 48,857 | 1,591 | Passed |
| Derived | All | 633 | 65 | 9 | 49,317 | 1,675 | Passed |
| Derived | Full disks, 128 MiB, a replay node, store | 643 | 60 | 7 | 40,464 | 1,352 | Passed |

### Incomplete runs

The first runs had about a hundredth of the CPU weight of the machine's other jobs, at a load average of 130 to 360. Peers' TLS handshakes timed out, also between
nodes of release 0.3, and 8 runs ended because nodes were not ready after 60 s. Later runs had a higher weight, and repeat seeds 501, 503 and 505.
A first guess blamed the peer proxy's lookup of a connection's node. Two runs failed after that had moved to the background.

| Workload and seed | Faults | Ended by | Other reports |
| --- | ---: | --- | --- |
| Default 501, twice | 2; 1 | Not ready | `retention` in both; `committed_offset` in the second |
| Upgrade 507 | 1 | Not ready, before any upgrade | |
| Transactions 502 | 5 | Not ready | |
| Derived 503, three times | 1; 15; 2 | Not ready | `committed_records` in the first |
| Derived 506 | 1 | Not ready | |
| Default 504, transactions 505, derived 509 | 0; 2; 3 | Stopped, and not checked | |
| Default 631, upgrade 641 | 8; 10 | A limit of 120 s for the whole run, while group members were ending | None |

An aborted run kills its clients, which record a write or a commit only once it returns. That explains `committed_records`, whose writer had recorded nothing.
It would also explain `committed_offset`, but that history was deleted before anybody looked.

## Findings

| | Defect | Found by | On `d11c9168` |
| --- | --- | --- | --- |
| 1 | A diff by content compared with the holes of a compacted parent, or reported records behind an open transaction as removed | Reading | Refused |
| 2 | A query lacked the keys that a pass had replaced beyond its end offsets | Reading | Refused |
| 3 | An edit behind an open transaction used a core until that ended | A script | Refused |
| 4 | **Loss:** with `cleanup.policy=compact,delete`, retention deleted all compacted records within seconds | The sequential model | Fixed |
| 5 | After a restore, the old cluster's producer got a successful commit | A script | Fixed |
| 6 | After `cluster remove`, 21 of 24 librdkafka admin clients timed out waiting for the controller | `progress` | 1 of 24, in one run |
| 7 | With `memory_limit_mb=128`, every query for 4 MiB got status 429 | `progress` | Fixed |
| 8 | A node that starts on a copy from before `user drop` serves the HTTP reads of that user that wait for its recovery | `revocation` | Also in release 0.3. [Fixed](../bugs/security/old-disk-undoes-revocation.md) |

A script reproduces finding 8 in 14 of 14 restarts: copy a node's directory, drop the user, restart the node on the copy, and read in a loop.
Each client gets status 200 once, and then 401. Kafka logins and appends were not tried.

Finding 4 needs a sealed chunk. 4,300 reads of the model's small logs missed it, and so did the other workers, whose topics had only `compact`. The model now
appends large records, and waits for the collector.

A proxy held 6% of the transactional requests of librdkafka and Java on abandoned connections, with equal records and timestamps. It showed the wrong answer of
`3665b77d` once in 18,828 transactions, and none in 17,270 on `d11c9168`. That is too rare to prove the fix.

## Earlier runs

| Commit | Workload and seed | Faults | Records | Result |
| --- | --- | ---: | ---: | --- |
| `3665b77d` | Default 401 | 16 | 620,494 | Finding 6 |
| `3665b77d` | Default 416 | 18 | 814,493 | Passed |
| `3665b77d` | Transactions 414 | 22 | 10,510 | librdkafka's blocked abort |
| `3665b77d` | Derived 1 | 5 | 21,292 | A `KeyError` in kafka-python's `end_offsets`, which the reader now repeats |
| `3665b77d` | Derived 411, 412, 413 | 100 | 428,579 | The checker took an edit of a cut transaction's record for that transaction. 412 and 413 pass with its correction; 411 was not checked again. |
| `3665b77d` | Derived 415 | 36 | 150,421 | Passed |
| `5a2ff650` | Transactions 418 | 22 | 8,401 | Passed |
| `5a2ff650` | Derived 417 | 18 | 85,601 | The checker did not expect a full disk to stop a continuous fork. |
| `5a2ff650` | Derived 419 | 47 | 226,097 | Finding 7 |
| `5a2ff650` | Derived 420, 421 | 42 | 267,907 | Passed |
