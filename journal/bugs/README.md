# Bugs

Each entry has a bug's symptom, cause, fix or failed attempts, test and cost. The [known issues](../../docs/known-issues.md) say which are open.

## Forks

- [`branch create` dropped a repeated `--offsets` of one topic](forks/branch-repeated-offsets.md)
- [A branch at a relative time forked each topic at another time](forks/branch-relative-time.md)
- [A crash lost the uses that a node had not reported](forks/crash-loses-fork-uses.md)
- [A deletion during its creation made a branch skip input](forks/deletion-skips-branch-input.md)
- [A fork by time depended on what was cached, and read the store](forks/fork-by-time-outlier.md)
- [A fork by time skipped records between two postdated runs](forks/long-postdated-run.md)
- [A fork expired under a client that reached only an isolated node](forks/fork-expires-behind-isolated-node.md)
- [A lagging replica resolved a fork's timestamp in the wrong records](forks/lagging-replica-resolves-fork-point.md)
- [A producer's fast clock slows the creation of forks](forks/fast-clock-slows-fork-creation.md)
- [A read of a fork that was being dropped reported corruption](forks/dropped-fork-read-reports-corruption.md)
- [A read past a fork's stop aborted a lagging replica](forks/read-past-stop-aborts-node.md)
- [A severed fork of a continuous fork pinned records after its fork point](forks/severed-child-pins-later-records.md)
- [A stopped fork's ends still grew, and not every reader learned of the stop properly](forks/stopped-fork-ends.md)
- [A stream of large records kept all its principal's forks alive](forks/large-record-wait-renews-forks.md)
- [An HTTP stream with a branch's token ended without the controller](forks/branch-stream-ends.md)
- [Dropping a wide fork of a fork visited all its rows](forks/wide-fork-expiry.md)
- [Forks expired during a request, and under promotions](forks/fork-expires-during-request.md)
- [Metadata listed a dropped fork](forks/metadata-lists-dropped-fork.md)
- [One agent's wide subscription made another's fork expire](forks/full-use-report.md)
- [One node's `object_deletion_delay_ms` ended the grace period early](forks/leader-sets-grace-period.md)
- [One postdated record cost an `acks=0` producer 10 s of a recreated fork](forks/postdated-record-blocks-fork.md)
- [Trims far below the fork point refused forks by time](forks/trimming-refuses-timestamp-fork.md)

## Groups

- [`group describe` denied a group that a branch had copied](groups/copied-group-not-described.md)
- [A branch of an agent's fork did not copy the agent's groups](groups/branch-omits-agent-groups.md)
- [A branch's copied group replayed history, or needed the store](groups/copied-group-offsets.md)
- [A member never noticed its recreated fork](groups/unresolved-scope-strands-member.md)
- [A member that moved to another fork is fenced by a consumer of its previous one](groups/moved-member-keeps-fork-scope.md)
- [A member was locked out by its own failed join](groups/static-member-fences-itself.md)
- [A static member's restart left partitions without an owner](groups/static-restart-during-revocation.md)
- [A topic had two owners in an agent's group](groups/agent-group-two-owners.md)
- [An agent's group requests got production's appends refused](groups/group-writes-refuse-production.md)
- [An evicted `consume --group` undid a reset when it exited](groups/evicted-member-undoes-reset.md)
- [An instance ID reached a member of another fork or of production](groups/instance-id-crosses-scopes.md)
- [An old cluster map gave wrong group offsets](groups/stale-group-offsets.md)
- [Failovers kept a dead member's session alive](groups/dead-member-outlives-failovers.md)
- [Group lists omitted groups during a change of leader](groups/incomplete-group-list.md)
- [Group lists omitted the groups of a restarted replay node](groups/replay-group-list.md)
- [kafka-python never applied its assignment](groups/kafka-python-interrupted-join.md)
- [librdkafka never fetches after it has closed the connection of an OffsetFetch](groups/librdkafka-drops-offset-query.md)
- [OffsetCommit's retention was ignored](groups/commit-retention-ignored.md)
- [OffsetFetch timed out on a wide branch with copied groups](groups/wide-branch-offset-fetch.md)
- [One agent used up a shard's group quota](groups/group-quota-of-one-agent.md)
- [Stock consumers misread the errors of OffsetFetch](groups/offset-fetch-errors.md)
- [Through a replay node, a rebalance waited for an abandoned member ID](groups/forwarded-join-waits-for-abandoned-member.md)
- [Waiting group requests of a replay node blocked other requests](groups/replay-node-group-requests-deadlock.md)
- [Without the controller, a fork's consumer entered production's group](groups/unconfirmed-fork-in-production-group.md)

## Interfaces

- [`cluster drain --json` printed several JSON values](interfaces/drain-json-several-values.md)
- [`consume --group --count` succeeded without a commit](interfaces/group-exit-commits-nothing.md)
- [`consume --group --from end` skips an added partition's first records](interfaces/group-consume-skips-added-partition.md)
- [`consume --group --until-end` ignored `--timeout`](interfaces/group-until-end-ignores-timeout.md)
- [`consume --group --until-end` succeeded on a dropped fork](interfaces/group-until-end-false-success.md)
- [`consume --group` never saw a rebalance on a slow link](interfaces/group-member-ignores-rebalance.md)
- [`consume --since` skipped records that arrived while it started](interfaces/since-skips-records.md)
- [`consume --until-end` and `reset-offsets` succeeded without added partitions](interfaces/until-end-omits-partitions.md)
- [`consume` aborted when retention passed its position](interfaces/until-end-overtaken-by-retention.md)
- [`forklog produce` missed CRC32 in a topic with few keys](interfaces/produce-misses-crc32.md)
- [`forklog produce` switched to CRC32 after a topic gained partitions](interfaces/produce-switches-partitioner.md)
- [`produce` dropped the middle of its input and stored the rest](interfaces/produce-leaves-gap.md)
- [`produce` gave up at once on a graceful restart](interfaces/produce-fails-on-graceful-restart.md)
- [`produce` stored UTF-16 input garbled](interfaces/produce-garbles-utf16.md)
- [`promote?dry_run=true` really promoted](interfaces/ignored-http-inputs.md)
- [A fork's diff omitted the partitions that its parent had gained](interfaces/diff-omits-added-partitions.md)
- [A header name that was not UTF-8 stopped two clients](interfaces/binary-header-name.md)
- [A keyed append missed its key's history](interfaces/http-append-ignores-partitioner.md)
- [A keyed append uses up an agent's replay quota](interfaces/keyed-append-uses-replay-quota.md)
- [A refused `fork promote` exited with 0 behind `head`](interfaces/closed-output-hides-failure.md)
- [A retry with `expected_offset` was stored twice after partitions were added](interfaces/expected-offset-retry-duplicates.md)
- [A search by partitioner omitted records from before partitions were added](interfaces/search-misses-earlier-partitions.md)
- [A writer that lost a race for `expected_offset` got 503 instead of 409](interfaces/concurrent-expected-offset-refused.md)
- [A fast clock made a topic forget its earlier partition counts](interfaces/fast-clock-forgets-partition-counts.md)
- [An idempotency key ended after two minutes](interfaces/idempotency-key-evicted-early.md)
- [Commands denied an added partition from an old map](interfaces/commands-deny-added-partition.md)
- [MCP answered a search for a list of keys with no records](interfaces/mcp-search-for-key-list.md)
- [One request with an extreme duration aborted a node](interfaces/relative-time-abort.md)
- [Python: a replay cuts a header's name at U+0000](interfaces/replay-truncates-header-name.md)
- [The check for librdkafka's partitioner skips a partition's latest records](interfaces/key-search-misses-latest-records.md)
- [The console acted on what it had not shown](interfaces/console-acts-on-unseen-state.md)
- [The console showed wrong values](interfaces/console-shows-wrong-values.md)
- [The console skipped records without a mark](interfaces/console-omits-records.md)
- [The console's page links could show a newer log of the name](interfaces/console-links-cross-logs.md)
- [The manual promised more records than a diff has](interfaces/diff-omits-large-records.md)

## Late requests

- [A delayed append was stored after another node had refused its retry](late-requests/append-after-its-refusal.md)
- [A delayed creation ran after the final refusal of its retry](late-requests/creation-after-its-refusal.md)
- [A late `acks=0` append reached a recreated fork after a second](late-requests/late-append-after-one-second.md)
- [A node that has just resumed dates a refusal too early](late-requests/resumed-node-backdates-refusal.md)
- [A node without a map ran a late deletion unguarded](late-requests/empty-node-runs-late-deletion.md)
- [A pipelined deletion that arrived after a refusal deleted the recreated topic](late-requests/deletion-after-its-refusal.md)
- [A request that was older than the catalog's history still ran](late-requests/request-older-than-history.md)
- [An admin client deleted a name twice](late-requests/whole-deletion-repeated.md)
- [An HTTP change that got 503 ran after its retry](late-requests/late-http-command.md)
- [Four kinds of late request still ran](late-requests/late-requests-still-run.md)
- [Late commits, deletions and joins undid later changes](late-requests/late-group-requests.md)
- [One client's refused creation makes another's valid creation fail](late-requests/refusal-fails-other-creation.md)
- [The CLI's retry trimmed or altered a newer topic](late-requests/retry-trims-newer-topic.md)
- [The command repeated a deletion or a reset after a later commit](late-requests/repeated-offset-change.md)
- [The refusal of a late request failed the client's other requests](late-requests/late-refusal-fails-other-requests.md)
- [Two admin clients that change one topic in turn are refused](late-requests/admin-clients-take-turns.md)

## Membership

- [`cluster confirm-disks` skipped nodes with `max_protocol_version=5`](membership/confirmation-skips-version-5.md)
- [`cluster remove` reported a removal that had not finished](membership/remove-reports-false-completion.md)
- [A drain deleted the last copies of records whose objects were lost](membership/drain-deletes-last-copies.md)
- [A forced recovery ignored a running member](membership/returning-node-ignores-new-member.md)
- [A forced recovery still continues from an outdated node](membership/removed-node-recovers-old-log.md)
- [A learner never caught up after its only voter was erased](membership/learner-keeps-lost-barrier.md)
- [A new cluster on a stopped node's address took over the first cluster's clients](membership/second-cluster-on-reused-address.md)
- [A node of release 0.3 kept running in a cluster at protocol version 6](membership/outdated-node-keeps-running.md)
- [A node on another cluster's data directory overwrote all replicas](membership/foreign-data-directory.md)
- [A node that returned after all its peers had left never caught up](membership/returning-node-knows-no-member.md)
- [A one-node cluster waited forever after a restore or a `chmod`](membership/one-node-waits-forever.md)
- [A refused `cluster remove 3 4` removed node 3](membership/refused-removal-removes-a-node.md)
- [A removal waits for a destination that has failed](membership/dead-learner-stalls-removal.md)
- [A returning node never learns a peer's new address from that peer](membership/returning-node-misses-new-address.md)
- [A revocation succeeded while a removed node could renew a replay node's lease](membership/removed-node-renews-map-lease.md)
- [A second process with a node's ID kept the real node in recovery](membership/duplicate-node-id.md)
- [An empty node was ready while its voters recovered](membership/ready-before-catch-up.md)
- [Another cluster on a node's Kafka address acknowledged a producer's records](membership/reused-kafka-address.md)
- [Erased nodes formed a second cluster](membership/second-cluster-after-erasure.md)
- [The status was healthy while shards had one replica](membership/healthy-with-one-replica.md)

## Object store

- [`claim-objects` could not replace a corrupt `owner` object](object-store/corrupt-owner-object.md)
- [`claim-objects` on a node without its mount deleted all intact objects](object-store/claim-on-lost-mount.md)
- [A change of leader cleared the report of lost objects](object-store/restart-hides-lost-objects.md)
- [A claim kept the abandoned objects of shards that a restored cluster added again](object-store/claim-keeps-regrown-shard-objects.md)
- [A full follower freed live chunks, and a forced recovery lost them](object-store/space-recovery-frees-folded-chunks.md)
- [A hung store stalled reads of local records](object-store/hung-store-stalls-local-reads.md)
- [A killed upload to a directory leaked its partial file](object-store/staged-file-leak.md)
- [A majority with the old URL continued in the old bucket](object-store/majority-keeps-old-bucket.md)
- [A node with the old URL split the history between two buckets](object-store/stale-bucket-after-move.md)
- [A rebuilt leader could not serve what its followers had](object-store/rebuilt-leader-needs-store.md)
- [A replay node reported a hung store only after 30 to 40 s](object-store/replay-node-exceeds-store-timeout.md)
- [A shard that had lost its state swept its whole history](object-store/sweep-of-lost-state.md)
- [A store that failed for one leader filled all three disks](object-store/leader-without-store.md)
- [After an outage of the store, a full follower never caught up](object-store/full-follower-keeps-uploaded-chunks.md)
- [Dead members without replicas stopped all uploads after a restart](object-store/dead-members-stop-uploads.md)
- [DeleteRecords did not clear the report of a lost object in folded history](object-store/missing-object-outlives-delete-records.md)
- [Folding kept lost objects from being uploaded again](object-store/folding-prevents-reupload.md)
- [Intact manifests were reported as corrupt](object-store/intact-manifest-reported-corrupt.md)
- [One wrong response for a manifest deleted live objects](object-store/sweep-trusts-wrong-manifest.md)
- [The first batch of an epoch waited for the object store](object-store/new-epoch-append-needs-store.md)
- [The store's errors reached agents](object-store/store-error-reaches-agent.md)
- [With a hung store, a repeated HTTP read fails after 15 s](object-store/hung-store-exceeds-read-timeout.md)

## Producers

- [After a crash, a closed consumer's first response resets a later consumer](producers/crash-keeps-first-response.md)
- [After a leader change, an `acks=0` producer lost all its records for a fork](producers/moved-fork-drops-appends-without-acks.md)
- [An old retry of a producer's first batch was stored twice](producers/first-batch-retry-stored-twice.md)
- [During an upgrade from 0.1, a resend was stored twice](producers/upgrade-stores-resend-twice.md)
- [kafkajs stored a retry under a new sequence](producers/kafkajs-resequenced-retry.md)
- [librdkafka reported a stored batch without its offset](producers/report-without-offset.md)
- [librdkafka reported an unstored batch as delivered](producers/librdkafka-reports-unstored-batch.md)
- [New records fail together with a resent one](producers/new-records-fail-with-resent-one.md)
- [Producer IDs through a replay node were not paced](producers/unpaced-producer-ids.md)
- [The lower bound of the cluster's time served as the present](producers/expiry-time-served-as-present.md)
- [The middle of a stored batch was stored again in a new epoch](producers/new-epoch-resend-stored-twice.md)
- [The retry of a stored batch got a final refusal](producers/quota-refuses-stored-retry.md)
- [Valid records were refused after a purge](producers/valid-records-refused-after-purge.md)

## Promotion

- [A branch could not promote into its own topics](promotion/branch-cannot-promote.md)
- [A fork with `fork.partitions` was refused because of an emptied partition](promotion/selective-fork-never-promoted.md)
- [A promotion appended after its retry got a final error](promotion/late-promotion-after-refusal.md)
- [A promotion by `admin` ran after its retry failed on a new password hash](promotion/promotion-after-failed-admin-login.md)
- [A promotion committed a batch that forklog could not decode](promotion/promotion-malformed-batch.md)
- [A promotion stayed partial at a limit](promotion/promotion-limit-not-checked.md)
- [A promotion with a long check never finishes while its fork is written](promotion/written-fork-restarts-key-check.md)
- [A promotion's check spins until the next round](promotion/scan-spins-on-staged-commands.md)
- [A promotion with millions of keys never made progress](promotion/promotion-never-finishes.md)
- [An agent's forbidden promotion stopped an administrator's](promotion/forbidden-promotion-aborts-another.md)
- [One fast clock made the check `keys` miss a conflict](promotion/fast-clock-hides-key-conflict.md)
- [Slow commits stalled a large promotion](promotion/slow-commits-stall-promotion.md)
- [The check `unchanged` missed conflicts after the parent gained partitions](promotion/promotion-ignores-added-partitions.md)
- [The check `unchanged` passed after a dry run with `keys`](promotion/unchanged-check-skips-searched-records.md)
- [The check for librdkafka's partitioner skips an append's later keys](promotion/key-check-skips-later-keys.md)
- [The key check missed conflicts, and `refused` could follow a promotion](promotion/promotion-misses-key-conflicts.md)
- [A limit inside a batch promoted later records](promotion/limit-inside-batch.md)
- [The retry of a promotion hid a conflict](promotion/resumed-promotion-hides-conflict.md)

## Python

- [A fork expired while Python iterated over its records](python/fork-expires-during-python-replay.md)
- [A Python handle denies a topic that was created again](python/python-denies-recreated-topic.md)
- [A Python handle denies an added partition](python/python-handle-denies-added-partition.md)
- [A Python handle reads `max.message.bytes` only once](python/python-batch-limit-needs-controller.md)
- [A Python read waited without limit while another thread appended](python/python-flush-starves.md)
- [Python: `flush()` returned for failed records that a child task had queued](python/python-child-task-failure.md)
- [Python: `flush()` returned for records that were never stored](python/python-shared-flush.md)
- [Python: `flush` succeeded for a refused record after another handle raised its failure](python/python-flush-hides-failure.md)
- [Python: a dropped fork's queued records failed the next fork of that name](python/python-dropped-fork-fails-successor.md)
- [Python: a following replay never read added partitions](python/python-follow-misses-partitions.md)
- [Python: a handle reached a newer fork of its name](python/python-stale-handle.md)
- [Python: a header name that is not UTF-8 could crash the interpreter](python/python-corrupt-header-list.md)
- [Python: a header's text was cut at U+0000](python/python-header-text-truncated.md)
- [Python: a running client could not leave its bootstrap node](python/python-needs-bootstrap-node.md)
- [Python: a service could not replay without a grant for a group](python/python-replay-needs-group-grant.md)
- [Python: child processes read each other's HTTP responses](python/python-processes-share-connection.md)
- [Python: forking a branch's topic forked the production topic](python/python-fork-of-branch-topic.md)
- [Python: leaving a `with` block discarded other threads' records](python/python-with-block-discards.md)
- [Python: one asyncio task consumed the failure of another's record](python/python-tasks-share-failures.md)
- [Python: records queued on a temporary handle vanished](python/python-unflushed-handle.md)
- [Python: the replay of a stopped fork raised part-way](python/python-replay-of-stopped-fork.md)
- [Python: two shapes of header name gave a wrong search result and a `SystemError`](python/python-header-names.md)
- [The Python client ignored the records that its branches had queued](python/python-skips-branch-queues.md)
- [The Python package builds batches above `max.message.bytes`](python/python-batch-exceeds-topic-limit.md)

## Reads

- [Retention moved the start over recently compacted offsets](reads/retention-passes-recent-holes.md)
- [Retention deleted all compacted records](reads/retention-deletes-base.md)
- [Compaction and transactions gave diffs and queries wrong answers](reads/compaction-overtakes-analyses.md)
- [`topic list` omitted an acknowledged topic](reads/topic-list-from-old-map.md)
- [A busy partition starved another in the same fetch](reads/pushed-batches-starve-partition.md)
- [A node that was cut off gave a new producer the old partition count](reads/old-partition-count.md)
- [A partition that waited for the store was answered as empty](reads/delayed-read-answered-empty.md)
- [A pattern under the consumer protocol needed the controller](reads/pattern-needs-controller.md)
- [A pause that is hidden from all clocks outlasts leases](reads/hidden-pause.md)
- [A request was answered between the two commits of a trim](reads/unapplied-start.md)
- [aiokafka got no new leaders without the controller](reads/aiokafka-needs-controller.md)
- [Metadata without partitions made consumers skip or stall](reads/metadata-without-partitions.md)
- [Running commands never saw added partitions](reads/added-partitions-never-read.md)
- [Unrelated changes of the map kept retention from advancing](reads/map-changes-delay-retention.md)

## Replay nodes

- [A follower with a hung disk stalled cold replays](replay-nodes/hung-follower-stalls-replays.md)
- [A replay node among the seeds blocks `cluster init`](replay-nodes/replay-seed-blocks-init.md)
- [A replay node could not restart itself after its executable was removed](replay-nodes/replay-restart-needs-program-path.md)
- [A replay node still reports the old partition count](replay-nodes/replay-node-reports-old-count.md)
- [A replay node with a hung disk never reached a new storage node](replay-nodes/hung-cache-disk-hides-new-storage-node.md)
- [Under a replay quota, a search of several partitions got 429 on every retry](replay-nodes/replay-quota-blocks-search.md)
- [Upgrading the last storage node ended all older replay nodes](replay-nodes/upgrade-ends-replay-nodes.md)

## Replication

- [`EMFILE` and `EINTR` stopped a node](replication/transient-errors-stop-node.md)
- [`min.insync.replicas=1` was accepted and not applied](replication/min-insync-replicas-ignored.md)
- [A `chown` made a node distrust its intact disk](replication/chown-distrusts-disk.md)
- [A crash after a late write made nodes distrust their intact disks](replication/late-write-distrusts-disk.md)
- [A follower across a cut link fell behind without limit](replication/follower-lags-across-cut-link.md)
- [A follower counted segments that it had not written yet as damaged](replication/false-damaged-segments.md)
- [A hung `file://` store stopped production's appends](replication/hung-directory-stalls-appends.md)
- [A large batch on a slow link deposed its node's leaders](replication/large-batch-deposes-leaders.md)
- [A node that resumed reported the old partition count](replication/paused-node-reports-old-count.md)
- [A one-node cluster refused all appends after its checkpoint was deleted](replication/one-node-loses-checkpoint.md)
- [A replica that could not write kept leading](replication/unwritable-replica-keeps-leading.md)
- [A shard whose replicas were all erased continued as an empty log](replication/erased-shard-continues-empty.md)
- [A snapshot that took over 2 s to transfer was never installed](replication/slow-snapshot-never-installs.md)
- [A survivor with a slow disk prevented elections](replication/slow-disk-prevents-election.md)
- [After two replaced disks, a shard continued from a lagging replica](replication/two-replaced-disks-continue.md)
- [Faults of disks and clocks that are still open](replication/open-disk-and-clock-faults.md)
- [Intact disks were distrusted after one start on empty directories](replication/returned-disks-stay-stalled.md)
- [One flipped bit rolled a grown cluster back to its first node](replication/corrupt-wal-after-growth.md)
- [With hung disks, the status was healthy or degraded while no append succeeded](replication/hung-disks-not-unavailable.md)

## Resources

- [A fetch session kept every name that it was sent](resources/fetch-session-memory.md)
- [A forecast, a move or a briefly full disk stopped all continuous forks](resources/forecast-stops-continuous-forks.md)
- [A full node never freed space](resources/full-node-never-frees.md)
- [A new user was charged for a dropped user's forks](resources/inherited-quota.md)
- [A node with less memory than its peers refused all appends](resources/unequal-memory-limits.md)
- [A refused creation counted twice against `forks_per_minute`](resources/refused-creation-charged-twice.md)
- [An agent passed `tail_mb` by forking its fork and dropping the parent](resources/tail-quota-chain.md)
- [DescribeConfigs of a wide fork took gigabytes, or got no answer](resources/describe-configs-size.md)
- [Empty private topics exhausted the memory of each controller leader](resources/private-topics-memory.md)
- [Fork threads starved on a busy host](resources/fork-threads-starve.md)
- [Heartbeats with wide subscriptions exceeded the memory limit](resources/wide-heartbeats-memory.md)
- [Idle connections used up a node's descriptors](resources/descriptor-exhaustion.md)
- [One agent's idle HTTP connections shut out production](resources/http-connection-share.md)
- [One list of forks blocked the controller for seconds](resources/fork-list-stalls-controller.md)
- [One read of a small batch took gigabytes](resources/read-record-memory.md)
- [Overload closes connections, and stalled clients delay production](resources/overload-and-stalled-clients.md)
- [Parallel appends of small records passed the memory limit](resources/http-append-memory.md)
- [Simultaneous checkpoints of committed offsets exceed the memory limit](resources/simultaneous-checkpoints-exceed-memory.md)
- [The later stop of continuous forks took production's reserve](resources/later-stop-takes-reserve.md)

## Restores

- [A backup from before the store was turned on bound itself as the owner](restores/drill-from-backup-before-store.md)
- [A backup never started on new addresses](restores/restore-on-new-addresses.md)
- [A block snapshot of the one-node period served before its running peers reached it](restores/block-snapshot-serves-at-once.md)
- [A copy of the one-node period led every shard alone](restores/restored-first-node-leads-alone.md)
- [A drill took the prefix while the first node could not write](restores/drill-takes-over-prefix.md)
- [A forced controller served before its recovery command](restores/forced-controller-serves-early.md)
- [A forced recovery committed abandoned entries](restores/recovery-commits-abandoned-entries.md)
- [A forced recovery dropped forks that had lost nothing](restores/recovery-drops-intact-forks.md)
- [A forced recovery dropped whole forks that it could not verify](restores/recovery-drops-unverified-forks.md)
- [A forced recovery fell below the IDs and terms of an earlier restore](restores/recover-forgets-restore.md)
- [A forced recovery kept a continuous fork that started above its end](restores/recovery-keeps-fork-above-end.md)
- [A node that joined after a backup read and wrote the restored cluster's topics](restores/later-node-uses-restored-cluster.md)
- [A node that joined after a backup replaced the restored cluster's map](restores/later-node-overwrites-restore.md)
- [A node that joined after a backup stayed in the restored nodes' views](restores/later-node-stays-in-view.md)
- [A quick rolling backup passed as one state](restores/quick-rolling-backup.md)
- [A repeated `restore plan` gave a second restore the first UID](restores/repeated-plan-keeps-uid.md)
- [A replay node that ran through a restore or a recovery served wrong records, hung or exited](restores/replay-node-keeps-abandoned-map.md)
- [A restore leaked the objects of shards that were added after the backup](restores/restore-leaks-added-shards.md)
- [A restored cluster repeated log IDs and leader epochs](restores/restore-reuses-log-ids.md)
- [A restored survivor of a forced recovery led alone](restores/restored-survivor-leads-alone.md)
- [A shard continues after a rollback that nothing shows](restores/disk-rollback.md)
- [A volume snapshot took the prefix and deleted its original's objects](restores/snapshot-copy-sweeps-original.md)
- [aiokafka skipped records after a restore](restores/aiokafka-commits-old-position.md)
- [An erased node passed an abandoned map to the restored cluster](restores/erased-node-spreads-abandoned-map.md)
- [An interrupted recovery forced shards again after its repetition](restores/outdated-recovery-forces-again.md)
- [Hard links hid a restore, and the intact replica was then overwritten](restores/hard-links-hide-rollback.md)
- [Segments of an abandoned history were served as acknowledged records](restores/abandoned-segments.md)
- [A newly formed shard started again after an erasure](restores/recovery-races-after-erasure.md)
- [A recovered controller reused IDs that only unapplied entries named](restores/recovery-misses-unapplied-ids.md)

## Reused names

- [A closed consumer resets a later consumer's seek](reused-names/closed-consumer-resets-later-seek.md)
- [A member was reset twice after a name's reuse](reused-names/member-reset-twice.md)
- [A position from before the wrap of the batch epochs passed in a later log](reused-names/epoch-wrap.md)
- [A position of a grandparent was taken for one of a dropped fork](reused-names/new-name-counts-as-reused.md)
- [A recreated fork cost a topic the records of an `acks=0` producer](reused-names/recreated-fork-costs-topic-records.md)
- [A reused name had two owners in one group](reused-names/reused-name-two-owners.md)
- [aiokafka stalled if a leader changed before its reset](reused-names/aiokafka-reset-stalls.md)
- [aiokafka's valid seek is refused seven more times](reused-names/aiokafka-seek-refused-repeatedly.md)
- [An active admin client is refused after another client reuses a name](reused-names/active-admin-refused-after-reuse.md)
- [Another group's consumer decided which offset was committed for a member](reused-names/other-group-sets-member-offset.md)
- [Another reader's old position reset a valid commit](reused-names/other-readers-position-resets-commit.md)
- [Consumers skipped the records of a reused name](reused-names/reused-name-skips-records.md)
- [kafkajs's old position was served after one refusal](reused-names/kafkajs-repeats-refused-position.md)

## Security

- [A node on an old copy of its disk served a dropped user](security/old-disk-undoes-revocation.md)
- [`--manage` could not trim, and `--write` could not list offsets](security/offset-requests-need-read-grant.md)
- [A dropped user kept its access on nodes that were cut off](security/revoked-user-on-minority-side.md)
- [A follower of the audit log missed events after a forced recovery](security/audit-sequence-reused.md)
- [A fork's shares listed and counted dropped users](security/dropped-user-keeps-share.md)
- [A node without `admin_password_hash` served anonymous administrators](security/node-without-password-hash.md)
- [A revoked reader got its continuous fork back when the source was dropped](security/revoked-continuous-fork.md)
- [A right password was called wrong during `user alter`](security/right-password-refused.md)
- [A shared fork named its hidden ancestors](security/hidden-names.md)
- [A waiting fetch returned records from after a revocation](security/fetch-after-revocation.md)
- [An administrator's consumer read an agent's fork under a planned topic's name](security/administrator-consumes-planned-name.md)
- [Connections that never authenticated used up the HTTP listener](security/anonymous-http-connections.md)
- [DeleteRecords left no audit event](security/delete-records-not-audited.md)
- [One agent pushed the others' events out of the audit log](security/audit-log-flood.md)
- [Resetting one's own password lost the new credential](security/own-password-reset-locks-out.md)
- [The controller's forced recovery revived shares and branch credentials](security/recovery-revives-credentials.md)
- [Unaccepted shares used up an agent's list of 10,000 forks](security/unaccepted-shares-fill-list.md)

## Testing

- [A test of late appends timed out after an earlier test's pause](testing/test-leader-returns-after-pause.md)
- [Simulator seeds that fail on `542d7a9`](testing/failed-simulator-seeds.md)
- [The recorded history omits a read that gave a position](testing/history-omits-empty-read.md)
- [The workload refreshed the routes of another role](testing/workload-route-of-other-role.md)
- [Wrong answers that were seen, but not traced](testing/untraced-wrong-answers.md)
