# The manual of 0.4.0 contradicted itself, its help texts or its defaults in 43 places

**Found by** a model-written review that listed the promises of 0.4.0. Each row was checked against the pages and help texts by reading, not by a new run.
"Fixed" means that the system changed, and "corrected" that only a text did. "Open" rows have their workaround in the manual.

| Subject | Contradiction | State |
| --- | --- | --- |
| Fork expiry | A dead node delays a lease by a bounded time, but no fork expires without a replay node | [Open](../forks/dead-replay-node-stops-expiry.md) while all replay nodes are down |
| Recreated topics | An old consumer skips nothing, but a rebalance let `latest` skip | [Fixed](../groups/recreated-topic-skips-records.md) |
| Searches and queries | They see each acknowledged append, but ended at an open transaction | Fixed |
| Forks of linked topics | A fork has whole transactions, but one of a copy could split them | [Fixed](../links/linked-fork-splits-transaction.md); that entry has what remains |
| Compacted sources of links | A fork among compacted records is refused, but not on a copy | [Fixed](../links/linked-fork-lacks-keys.md) |
| Old sources of links | A copy is exact, but below Kafka 3.1 could mix two topics | [Fixed](../links/source-without-topic-ids.md): such a source is refused |
| Splits | Topics work without the controller, but not in a split's last step | [Fixed](../membership/split-freeze-stops-production.md) |
| Delayed transactional batches | None joins a later transaction, except after 2,048 aborts | [Fixed](../transactions/forgotten-state-counts-as-absent.md); kafkajs is a known issue |
| Promotion of transactions | It takes whole transactions, but could end as `partial` | [Fixed](../promotion/promotion-splits-transaction.md), except after a final error, which the page now states |
| Erasure | Dropped records leave in 10 minutes, but a blob could stay | [Fixed](../security/orphaned-blobs-outlive-erasure.md); the guide links the other exceptions |
| Forks by time | Exact or refused, but empty before retention | [Fixed](../forks/fork-by-time-among-removed-records.md); a wrong timestamp is a [limit](../forks/fork-by-time-outlier.md) |
| Partitioners | A contradicting one is refused, but not in Python's `kafka_config` | Corrected. The property is explicit, and 0.4 documents it as an override |
| `min.insync.replicas` | Two replicas sync, but one node has one | Corrected |
| Erased nodes | They form no second cluster, but a first node without seeds does | Corrected: the seed is now a condition. Without it, an erased node has the disk and settings of a new one |
| Rolled-back snapshots and hidden pauses | No node detects one, but a peer does; 1.5 s or 2 s | Corrected; 2 s is the larger of two leases |
| Uploads | Each is read once, but not on S3 | Corrected |
| Latency under overload | It doubles, triples or quadruples | Corrected in the isolation page, which has all three |
| Checkers | They cover all but two promises, but fewer | Corrected: `verify.md` lists what is not covered |
| Tables of audit events and commands | They lacked `link` and `query` | Corrected |
| `server --http-address` | "Health checks and metrics", but it serves data too | Help corrected |
| `backup verify` | "Complete", but it reads no object | Help corrected. The command works offline, without the store's credentials |
| `fork promote --check` | Only promoted partitions, but `keys` searches all | Help corrected |
| `consume --until-end` | It prints the existing records, but missed compacted keys, and prints later ones in a group | [Fixed](../reads/compaction-overtakes-analyses.md); help corrected for groups |
| The example of `query` | `GROUP BY key` compares offsets of different partitions | Help corrected |
| `--lease never` | Offered to all, but needs an administrator and a severed fork | Help corrected |
| `isolation.level` | 0.3 showed only committed records | Upgrade step added |
| Dense offsets | 0.3 had no gaps | Corrected, and upgrade step added |
| Merged batches | 0.3 kept producer IDs | Upgrade step added |
| Splits in an upgrade | The step omitted their outage | Upgrade step added, and the outage is fixed |
| Exceptions to the memory limit | 0.4 added two | Upgrade step added; see [memory without a budget](../resources/memory-without-budget.md) |
| `cluster status --check` | It fails for more causes than in 0.3 | Upgrade step added |
| `client.rack` | It had no effect in 0.3 | Upgrade step added, and `follower_reads_enabled` turns it off |
| A service's copy on a fork | It runs unchanged, but its `transactional.id` fences production | Corrected. The fencing is [open](../transactions/indistinguishable-producers.md): the requests equal those of a restart |
| The container example | It had no authentication, and every container on the default bridge was its administrator | The example has its own network; no container engine has run it. The server's default refuses such a listener |
| Promotions without limits | A delayed one took unreviewed records | [Fixed](../promotion/delayed-promotion-takes-later-records.md). A late conflict is reported with a failing status |
| A branch's services | They skip no input, but only if they commit after their output | Corrected: the guarantee names that condition. Default kept, see below |
| Delayed batches and deletions | They could pass a successor, reach a newer log, or erase a commit | [Fixed](../producers/delayed-batch-follows-successor.md) for [idempotent producers](../late-requests/pipelined-append-reaches-newer-log.md) and Java; [open](../late-requests/strict-rules-refuse-admin-clients.md) for the rest |
| Default `cluster_id` and `rack` | Clients follow a reused address; replicas can share a zone | Default IDs are now unique, which protects [only some clients](../membership/reused-kafka-address.md). `rack` has no possible default, see below |
| History in forks and copies | It outlives a grant, a tombstone or the source's deletion | Default kept, see below |
| Restores | They revived credentials, and a running consumer skips records | Credentials are [fixed](../security/restore-revives-credentials.md). [Open](../restores/consumer-keeps-offset-across-restore.md) for a consumer outside a group, which must be restarted |
| Revocation during a cut | The credential works on the nodes that are cut off | Fixed except for [services](../security/cut-off-nodes-serve-dropped-user.md) |
| `consume` and Python's exit | They only warned of lost records | Fixed: [both](../interfaces/consume-succeeds-without-records.md) now [fail](../python/python-exit-hides-failure.md) |
| A cut-over | It neither fences the source's producers nor sees every consumer | Default kept for producers. [Open](../links/late-first-commit-skips-after-cutover.md) for a consumer without an earlier commit |

## Defaults that were kept

These arguments are reasoned. A model-written tester's verdicts follow them.

- **A commit before its output.** The cluster has the same records and offsets whether the service will still write an output or has filtered that input.
  So no branch point can wait for it. The service skips the same input after its own crash.
- **No `--copy-groups`.** The groups then start as in a new cluster. Copying by default would make each program that reprocesses a branch
  from `earliest`, as 0.4 documents, skip all input below production's offsets.
- **No `rack`.** A node cannot learn its zone, and replicas are on different nodes regardless. An outage of a zone loses no synced record. The destruction of two disks is outside the conditions.
- **A severed fork after a revocation or a tombstone.** It shows only what its owner could read, and so copy, at its creation, and never a later record. A new fork needs the grant.
  Removing records from it would be a loss under the promise of pinned prefixes. An administrator can drop it.
- **A source's DeleteRecords.** A link sees only a higher start offset, as after retention. Following it would delete the records that a copy with a longer retention exists to keep.
  So an erasure must be repeated on the copy.
- **A cut-over.** The link has only read access, and a producer that is idle for any time looks like one that has stopped. Its later records stay in the source.
  A consumer that commits there afterwards leaves an older offset in the copy, so it repeats records and skips none, unless that commit rewinds.

## The tester's verdicts

| Argument | Verdict |
| --- | --- |
| A commit before its output, and no `--copy-groups` | Both hold, by reasoning. The second is a choice for compatibility |
| No `rack` | Holds for durability, by reasoning. It omits that a zone's outage stops each shard with two replicas there |
| A severed fork | Holds in 12 probes. It omits that the revoked owner can still renew the fork, and share it with a user who never had the grant |
| A source's DeleteRecords | A sound choice, and DeleteRecords works on the copy. "As after retention" is false for a source without retention |
| A cut-over | [Refuted](../links/late-first-commit-skips-after-cutover.md): a consumer without an earlier commit skipped 7 of 10 records |
