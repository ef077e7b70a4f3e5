# Bugs

Each entry has a bug's symptom, cause, fix or failed attempts, test and cost. The [known issues](../../docs/known-issues.md) describe the open ones for users.
The [state of each bug of release 0.4.0](#state-of-the-bugs-of-release-040) follows this index.

## Branches

- [A branch aborted output that had committed before its group's offset](branches/branch-cuts-output-below-copied-offset.md)
- [Branches and reruns skipped input](branches/branch-skips-input.md)
- [A branch's copied offsets had no metadata](branches/copied-offsets-lose-metadata.md)
- [A child of a rerun skipped input](branches/child-of-rerun-skips-input.md)
- [One group's metadata stopped all branch points](branches/metadata-stops-branch-points.md)

## Compaction

- [A base was taken for a fork's tail, or for nothing](compaction/bases-taken-for-tails.md)
- [A pass removed records after the change to `cleanup.policy=delete` was answered](compaction/pass-ignores-answered-config-change.md)
- [A pass wrote batches with wrong timestamps for sarama, and above the size limit](compaction/rewritten-batches.md)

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
- [No fork expired while the only replay node was down](forks/dead-replay-node-stops-expiry.md)
- [One fast clock set `LogAppendTime` a minute ahead](forks/fast-clock-sets-append-time.md)
- [A fork by time was created although its point lay among removed records](forks/fork-by-time-among-removed-records.md)
- [A retry in a fork missed its first attempt after the topic's drop](forks/fork-loses-partitioner-with-topic.md)
- [A fork that raced a split had a part of a transaction](forks/fork-tears-transaction-in-split.md)
- [Forks beside many wide transactions took twice the memory limit, or were refused](forks/forks-beside-wide-transactions.md)
- [A fork at the start of a compacted partition could take no insertion](forks/insertion-into-empty-compacted-fork.md)
- [One recursive drop stopped all forks for 10 s](forks/recursive-drop-stalls-controller.md)
- [A fork by time passed a marker at the topic's start](forks/fork-by-time-passes-marker.md)
- [A trim during its creation made a rerun skip input](forks/trim-passes-rerun-input.md)
- [A later trim of the topic refused an exact fork of a fork by time](forks/later-trim-refuses-nested-fork.md)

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
- [A member that had lost its partitions still committed offsets in a transaction](groups/evicted-member-commits-transaction.md)
- [Two members consumed one partition of a recreated topic](groups/recreated-topic-has-two-owners.md)
- [A running group skipped the first records of a recreated topic](groups/recreated-topic-skips-records.md)
- [A refused leave stopped a static member's replacement](groups/refused-leave-stops-static-member.md)
- [After a failover, a replaced static member fenced its successor](groups/replaced-member-fences-successor.md)
- [An agent's members kept each other in the unresolved scope](groups/agent-members-stay-unresolved.md)
- [A former member with its own assignment could not commit after an election](groups/former-member-cannot-commit-after-election.md)
- [A group that commits nothing read a recreated topic again at each restart](groups/latest-group-rereads-recreated-topic.md)
- [kafkajs read a partition of a recreated topic twice](groups/kafkajs-rereads-after-its-own-rejoin.md)
- [A monitor made a group skip the records of a recreated topic](groups/monitor-ends-first-offset.md)
- [A sole member's delayed commit undid its later one](groups/sole-member-undoes-later-commit.md)
- [A commit that was sent after an election was refused as late](groups/commit-refused-after-election.md)
- [`forklog consume --group` exited after a change of the partition count](groups/member-exits-after-added-partitions.md)
- [A branch's or a link's copy of a group skipped records of a recreated topic (partly fixed)](groups/copied-group-skips-recreated-topic.md)
- [A group stalled after its topic was recreated with fewer partitions](groups/group-stalls-after-smaller-recreation.md)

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
- [The console showed wrong or stale states](interfaces/console-misreports.md)
- [`consume --group` committed records that it had not printed](interfaces/consume-commits-unprinted-records.md)
- [Four ways in which `consume` and a reset chose wrong offsets](interfaces/consume-starts-at-wrong-offsets.md)
- [`consume` exited with 0 after retention had passed it](interfaces/consume-succeeds-without-records.md)
- [DeleteRecords removed keys from a compacted topic](interfaces/delete-records-trims-compacted-topic.md)
- [Diffs and descriptions of forks count offsets as records](interfaces/descriptions-count-offsets.md)
- [A start at the end split an open transaction](interfaces/end-splits-transaction.md)
- [An idempotency key was accepted for another body](interfaces/idempotency-key-accepts-other-body.md)
- [A keyed append that raced a split lost records](interfaces/keyed-append-lost-in-split.md)
- [The retry of a stored HTTP append got a final refusal](interfaces/retry-refused-before-lookup.md)
- [`consume` and links made no progress on a slow network](interfaces/slow-network-stalls-client.md)
- [A retry whose body stalled got a final error](interfaces/stalled-body-gets-final-error.md)
- [`consume --group --until-end` ignored `--timeout` while a transaction had offsets of its group](interfaces/group-until-end-waits-for-transaction.md)
- [`consume --until-end` printed nothing after a recreation, and succeeded](interfaces/consume-ends-on-recreated-topic.md)
- [`consume --json` printed text as Base64](interfaces/cli-prints-text-as-base64.md)
- [`consume --group` hid deleted records, and failed after a recreation](interfaces/group-consume-misjudges-skips.md)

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
- [Stricter rules for late requests refuse admin clients without a fault](late-requests/strict-rules-refuse-admin-clients.md)
- [A delayed, pipelined append reached the newer log of its name](late-requests/pipelined-append-reaches-newer-log.md)
- [A stalled listener refused a connection that followed a name's reuse](late-requests/stalled-listener-refuses-new-connection.md)

## Links

- [A link took an absent group offset for a deleted one, or for no conflict](links/absent-offsets.md)
- [After a failover, an added topic lacked the outputs of copied offsets](links/added-topic-lacks-output.md)
- [After a failover, a group without an offset skipped copied records](links/failover-skips-copied-records.md)
- [A link's status hid records behind an open transaction, and a link that had never run](links/hidden-lag.md)
- [A fork of a linked compacted topic lacked keys](links/linked-fork-lacks-keys.md)
- [A fork of a linked topic had a part of a transaction](links/linked-fork-splits-transaction.md)
- [A link missed purged tombstones after a delayed report or a changed config](links/missed-tombstones.md)
- [A position below the first offset of a recreated topic was out of range in a copy, and never reached an empty partition's end](links/offsets-below-a-recreated-topic.md)
- [A change of the source's policy replaced the copy's own retention](links/replaced-local-retention.md)
- [A link from Kafka before 3.1 could append the records of a recreated topic](links/source-without-topic-ids.md)
- [A linked fork lacked keys after a change of the source's policy](links/linked-fork-lacks-keys-after-policy-change.md)
- [A link missed a forced recovery of a source that had compacted its last copied record](links/compacted-source-hides-recovery.md)
- [A cut-over accepted a group whose input the copy had deleted](links/cutover-skips-deleted-input.md)
- [A failover used the offset of a trial](links/failover-uses-trial-offset.md)
- [Group offsets above 64 MiB were never copied](links/large-offsets-never-copied.md)
- [No status showed that a link copied no group offsets](links/failing-offset-rounds-only-logged.md)
- [A link showed a restored source as following](links/restored-source-changes-cluster-id.md)
- [A resumed link accepted later losses until it had caught up](links/resume-accepts-later-losses.md)
- [One unavailable shard of a source stopped a link's other partitions](links/unavailable-shard-stalls-link.md)
- [A branch skipped inputs whose outputs an added topic lacked](links/branch-skips-input-of-added-topic.md)
- [A cut-over succeeded without records that the copy had deleted under an earlier retention](links/cutover-hides-records-of-old-retention.md)
- [A link stalled at an aborted transaction while its source had no controller](links/link-needs-source-controller.md)
- [A branch over two chains of links had a part of a transaction](links/chained-links-split-transaction.md)
- [Aborted transactions refused forks of a compacted copy](links/compacted-copy-refuses-forks.md)
- [A branch of a continuous branch skipped inputs whose outputs an added topic lacked](links/continuous-branch-skips-added-output.md)
- [A copy of a cut-over copy was forked within a transaction](links/cut-over-source-hides-transactions.md)
- [A consumer whose first commit follows the cut-over skips records (a limit)](links/late-first-commit-skips-after-cutover.md)
- [Copies in a link's source blocked the forks of its other topics](links/relinked-topics-block-forks.md)
- [A second link process stopped the samples](links/second-process-stops-samples.md)
- [A copy without transactions refused forks while its source had no controller](links/source-fault-invents-transactions.md)
- [A link from a continuous fork of a copy hid its transactions](links/linked-continuous-fork-splits-transaction.md)
- [After a staged cut-over, a branch had a part of a transaction](links/staged-cutover-splits-transaction.md)
- [An open transaction in a source's own topic refused forks of a chained copy](links/stale-sample-refuses-chained-fork.md)
- [One topic of a link blocked the forks of its other topics](links/unreadable-topic-blocks-forks.md)
- [A new copy created an empty fork at a time among its source's deleted records](links/new-copy-forks-deleted-time.md)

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
- [Short-lived topics moved replicas without end](membership/short-lived-topics-move-replicas.md)
- [A split's freeze could stop production for long](membership/split-freeze-stops-production.md)
- [Small segments were copied and deleted at the pace of their syncs](membership/small-segments-wait-for-syncs.md)
- [Forks that exist only during the copies cancel an automatic split for good (partly fixed)](membership/tails-cancel-automatic-split.md)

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
- [The manual's restart loop never ended a `move-store`](object-store/restart-loop-stalls-store-move.md)
- [A replay from a slow store discarded nearly all that it downloaded](object-store/slow-store-stalls-replay.md)
- [The status was healthy although the store lacked records](object-store/sweep-hides-lost-objects.md)
- [A replay node reported a repacked object as missing](object-store/repacked-object-reported-missing.md)
- [The child of a split replaced an intact object](object-store/split-replaces-intact-object.md)
- [The status was healthy while production could not read](object-store/status-hides-unreadable-records.md)
- [A failed read of retention made the status `unavailable`](object-store/retention-read-reports-unavailable.md)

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
- [Stock clients recover slowly from some faults (open)](producers/clients-recover-slowly.md)
- [A delayed batch was stored after its successor](producers/delayed-batch-follows-successor.md)
- [A resumed node appended and forked by replaced configs](producers/resumed-node-uses-old-configs.md)
- [A producer's new epoch was refused for good, and a retry got another record's append time](producers/timestamp-bounds-refuse-new-epoch.md)
- [An agent delayed production's new producers](producers/agent-delays-production-producer.md)
- [A forced recovery repeated the producer IDs of a burst](producers/recovery-repeats-producer-id.md)
- [A librdkafka admin client still waited for a removed controller](producers/admin-client-waits-for-removed-controller.md)
- [A replica that was rebuilt without the controller granted no map lease](producers/rebuilt-replica-needs-controller.md)
- [A burst of producer IDs stopped other producers](producers/burst-refuses-producer-ids.md)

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
- [A promotion overwrote records that an open transaction had hidden](promotion/check-misses-hidden-records.md)
- [After a compaction pass, the check took a whole batch for the fork's own, or none of it](promotion/check-skips-compacted-batch.md)
- [A delayed promotion took records that nobody had reviewed](promotion/delayed-promotion-takes-later-records.md)
- [Beside transactions, a promotion found conflicts that did not exist](promotion/false-conflicts-beside-transactions.md)
- [Promotions and edits took offsets for records](promotion/offsets-counted-as-records.md)
- [A promotion took half of a transaction](promotion/promotion-splits-transaction.md)
- [Concurrent promotions split a transaction](promotion/concurrent-promotions-split-transaction.md)
- [The check guessed which transactions were open at a fork point](promotion/deleted-transaction-refuses-narrow-fork.md)
- [The completion of transactions overwrote, hid or split too much](promotion/finished-transactions-overwrite-conflicts.md)
- [A repetition guessed whether a transaction had partly entered](promotion/resumed-promotion-counts-earlier-transaction.md)
- [A resumed promotion stayed split after an append](promotion/resumed-promotion-stays-split-after-append.md)
- [A conflict went unreported after the coordinator of a transaction's promotion died](promotion/killed-promotion-hides-conflict.md)
- [A refused request stored a conflict that never existed](promotion/refused-promotion-stores-false-conflict.md)
- [A promotion took records above its limits to finish a transaction](promotion/completion-exceeds-record-limits.md)
- [A pass made a false conflict, and `skip_conflicts` dropped a record](promotion/pass-invents-conflict.md)
- [A repeated promotion with a count left a transaction split](promotion/repeated-promotion-leaves-split-transaction.md)
- [`skip_conflicts` promoted a key that it reported as skipped](promotion/skipped-key-promoted-in-other-partition.md)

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
- [A process exited with 0 after losing its records](python/python-exit-hides-failure.md)
- [A fork's handle kept a replaced partitioner](python/python-fork-keeps-partitioner.md)
- [A query cleared another handle's failed record](python/python-query-hides-failure.md)
- [A refused drop hid the records that it had discarded](python/python-refused-drop-hides-records.md)
- [A replay ended normally after its topic was recreated](python/python-replay-hides-recreation.md)
- [A proxy's error counted as a success](python/python-takes-proxy-error-for-success.md)
- [A Python program that dropped a tree of forks exited with 120](python/python-recursive-drop-fails-exit.md)
- [A process exited with 0 if only the standard library had read a lost record's error](python/python-forwarded-error-hides-failure.md)
- [A terminated pool's worker lost its queued records silently](python/terminated-pool-worker.md)
- [A drop missed some queues, and emptied a topic's](python/python-drop-selects-wrong-queues.md)
- [An exception in a `with` block hid a lost record](python/python-exception-in-block-hides-failure.md)
- [`get_diff` of the Python package 0.4 failed on an upgraded node](python/package-0-4-diff-fails.md)
- [Callbacks that flush recursed, and lost their records](python/callback-flush-recurses.md)
- [Python: an argument was unpacked as a sequence](python/python-unpacks-arguments.md)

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
- [Reads ended early and looked complete](reads/bounded-reads-look-complete.md)
- [One query ended the nodes](reads/query-aborts-nodes.md)
- [Split queries differed from SQLite](reads/query-differs-from-sqlite.md)
- [A redirect to a follower stranded its consumer](reads/redirect-strands-consumer.md)
- [An erased node that restarted again confirmed an old map](reads/restarted-empty-node-confirms-old-map.md)
- [Searches and queries needed the controller](reads/search-needs-controller.md)
- [A search with a partitioner missed records](reads/search-trusts-partitioner.md)
- [With two live nodes, a drifting clock shifted relative times](reads/two-clocks-shift-relative-times.md)
- [A diff after a promotion invented records](reads/diff-after-promotion-invents-records.md)
- [A join of subqueries had no index](reads/join-of-subqueries-lacks-index.md)
- [A query mishandled sums of both infinities, and aliases named `true`](reads/query-sums-and-boolean-aliases.md)
- [Release 0.4 refused a search's cursor during an upgrade](reads/search-cursor-refused-during-upgrade.md)
- [A query took the alias `oid` for a row ID](reads/query-takes-oid-for-row-id.md)
- [A stream with `end_offset` missed a compacted key](reads/bounded-stream-misses-compacted-key.md)
- [The diff by content ignored a transaction that the fork point had cut](reads/content-diff-ignores-cut-transaction.md)
- [Queries refused two forms of valid SQLite](reads/query-refuses-valid-sqlite.md)
- [A Java consumer stalled after its fetch session switched from topic names to IDs](reads/fetch-session-mixes-names-and-ids.md)
- [A read with `offset` below -10,000 ignored `end_offset`](reads/distant-offset-ignores-end.md)
- [A continuous fork's highest timestamp is never found on a connection with production's requests](reads/max-timestamp-lookup-never-ends.md)

## Replay nodes

- [A producer that sends nothing stays on a paused replay node (open)](replay-nodes/full-producer-stays-on-paused-node.md)
- [A follower with a hung disk stalled cold replays](replay-nodes/hung-follower-stalls-replays.md)
- [A replay node among the seeds blocks `cluster init`](replay-nodes/replay-seed-blocks-init.md)
- [A replay node could not restart itself after its executable was removed](replay-nodes/replay-restart-needs-program-path.md)
- [A replay node still reports the old partition count](replay-nodes/replay-node-reports-old-count.md)
- [A replay node with a hung disk never reached a new storage node](replay-nodes/hung-cache-disk-hides-new-storage-node.md)
- [Under a replay quota, a search of several partitions got 429 on every retry](replay-nodes/replay-quota-blocks-search.md)
- [Upgrading the last storage node ended all older replay nodes](replay-nodes/upgrade-ends-replay-nodes.md)
- [Idle consumers of nested forks took a replay node past its memory limit](replay-nodes/shard-caches-exceed-memory.md)
- [A replay node showed the partitions of a reopened split as empty](replay-nodes/reopened-split-looks-empty.md)
- [A replay node reported erased cache entries as corrupt](replay-nodes/erased-entries-look-corrupt.md)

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
- [After 256 failed starts, intact disks counted as rolled back](replication/restart-loop-distrusts-disks.md)
- [An unreadable checkpoint was never repaired, and one hung read stalled all history](replication/unreadable-files.md)
- [One hung write stopped the shards that its node led](replication/hung-writes-stop-leader.md)
- [Saturated links stopped elections, and a slow node never handed over](replication/saturated-links.md)
- [A read of a chunk from a peer had 5 s, however slow the link](replication/chunk-read-times-out-on-slow-link.md)
- [A clock that had been far ahead paused retention](replication/fast-clock-pauses-retention.md)
- [On saturated links a follower fell ever further behind, and a failover waited for it](replication/follower-lags-on-saturated-links.md)
- [A pause of the process was reported as stalled I/O](replication/pause-counts-as-stalled-io.md)
- [A slow inbound link, or a second slow link, kept a node's leaderships](replication/slow-node-keeps-leading.md)
- [A start with small blobs took 30 s](replication/start-reads-each-blob.md)
- [In a general overload, healthy nodes counted as slow (partly fixed)](replication/overload-demotes-healthy-nodes.md)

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
- [Passes and splits filled all disks](resources/background-writes-fill-disks.md)
- [A shard with many written logs sealed nearly each batch in its own chunk](resources/checkpoints-fragment-logs.md)
- [The collector took memory in the square of a shard's partitions](resources/collector-exhausts-memory.md)
- [Small inputs took much memory or time](resources/expansion-exceeds-limits.md)
- [Some memory has no budget, and one table has a fixed size (open)](resources/memory-without-budget.md)
- [Forks' pins can fill the disk, and production is refused](resources/pins-block-production.md)
- [One message of many entries took a follower's reserve](resources/message-passes-disk-credit.md)
- [A flood of large batches passed the memory limit](resources/unflushed-large-entries.md)
- [A flush counted twice, and production was refused](resources/flush-counted-twice.md)
- [A split's temporary copies stopped all continuous forks](resources/split-stops-continuous-forks.md)
- [Wide fetches took several times the memory limit](resources/wide-fetches-exceed-memory.md)
- [Idle wide fetches slowed down other wide consumers](resources/wide-pollers-slow-consumers.md)
- [Wide offset requests took a node past its memory limit](resources/offset-requests-memory.md)
- [Unread responses of recent records had no bound](resources/unread-responses-memory.md)
- [A response with one partition from a segment was not counted as unsent](resources/partly-reserved-response-not-counted.md)
- [One follower's slow link took the leaders above their memory limit](resources/slow-follower-keeps-evicted-entries.md)
- [An unsent response keeps whole log entries in memory](resources/unsent-batches-keep-entries.md)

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
- [aiokafka skipped records after a restore or a reset](restores/aiokafka-commits-old-position.md)
- [An erased node passed an abandoned map to the restored cluster](restores/erased-node-spreads-abandoned-map.md)
- [An interrupted recovery forced shards again after its repetition](restores/outdated-recovery-forces-again.md)
- [Hard links hid a restore, and the intact replica was then overwritten](restores/hard-links-hide-rollback.md)
- [Segments of an abandoned history were served as acknowledged records](restores/abandoned-segments.md)
- [A newly formed shard started again after an erasure](restores/recovery-races-after-erasure.md)
- [A recovered controller reused IDs that only unapplied entries named](restores/recovery-misses-unapplied-ids.md)
- [A drill sent its agents to the original's replay node](restores/drill-routes-agents-to-original.md)
- [A later backup of a drained node gave the restored cluster a map from its future](restores/late-part-of-drained-node.md)
- [A node that was restored without a backup could not change its address](restores/node-without-backup-cannot-move.md)
- [Old nodes acknowledged records after a restored cluster had claimed their store](restores/old-cluster-acknowledges-after-claim.md)
- [A forced recovery after a split deleted partitions that the survivor had](restores/recovery-empties-split-partitions.md)
- [A forced recovery succeeded, and left the parent of a new split frozen](restores/recovery-freezes-split-parent.md)
- [A restore did not fence a producer that had started in a burst](restores/untagged-producer-survives-restore.md)
- [A consumer with its own assignment skips records after a restore (partly fixed)](restores/consumer-keeps-offset-across-restore.md)
- [A drill of a backup from before a restore took production for its successor](restores/drill-takes-sibling-for-successor.md)
- [A restore counted a recovering replica towards a majority](restores/restore-counts-recovering-node.md)
- [A transaction that was open during a forced recovery committed without its lost record](restores/open-transaction-commits-after-recovery.md)
- [A frozen parent refused every forced recovery, and the status hid its outage](restores/frozen-parent-blocks-recovery.md)
- [A commit after a restore gave a truncated position the new epoch (partly fixed)](restores/commit-relabels-truncated-offset.md)
- [A consumer that has no record of a partition skips records after a restore (a limit)](restores/consumer-without-record-skips.md)
- [A transaction whose start a forced recovery had lost committed without its records](restores/lost-transaction-start-commits.md)
- [A resumed old node acknowledged forwarded appends, promotions and commits after a claim](restores/old-node-acknowledges-forwarded-append.md)
- [A commit that waited for a forced recovery succeeded without a lost record](restores/pending-commit-succeeds-after-recovery.md)
- [After a restore, a fork's offset with its parent's epoch is lowered (open)](restores/parent-epoch-lowers-fork-offset.md)
- [The restore of a backup from before authentication revives a dropped user](restores/open-backup-revives-user.md)
- [A restore lowered a fork's group offset to its end after an earlier recovery](restores/recovery-leaves-fork-epoch-behind.md)
- [A consumer skipped records of a topic that a forced recovery had lost](restores/recovery-loses-topic-unnoticed.md)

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
- [Clients without a credential could hold all Kafka connections](security/anonymous-clients-hold-connections.md)
- [An anonymous agent's forks kept following a secured topic](security/anonymous-forks-outlive-open-access.md)
- [A peer's open connection outlived its removed authority](security/connection-outlives-authority.md)
- [Nodes that were cut off served a dropped user without a time bound](security/cut-off-nodes-serve-dropped-user.md)
- [Dropped records outlived their deadline, and a restore revived credentials](security/erasure-and-revocation-gaps.md)
- [A node on an old disk still accepted a dropped user](security/old-disk-accepts-dropped-login.md)
- [An administrator's query read an unaccepted fork](security/query-skips-acceptance.md)
- [A forced recovery revoked branch credentials, but left their Kafka connections open](security/recovery-keeps-branch-connection.md)
- [A power loss after `security init` removed its files](security/security-init-syncs-no-directory.md)
- [A dropped fork's records stayed in an object that another fork shares](security/dropped-tail-stays-in-shared-object.md)
- [A manifest kept a dropped topic's other partitions in the store](security/manifest-keeps-dropped-partitions.md)
- [Dropped records stayed in blob files after a crash or a repair](security/orphaned-blobs-outlive-erasure.md)
- [A restore revived revoked credentials](security/restore-revives-credentials.md)
- [A drained node that restarted kept dropped records in its WAL](security/drained-node-keeps-dropped-records.md)

## Testing

- [A test of late appends timed out after an earlier test's pause](testing/test-leader-returns-after-pause.md)
- [Simulator seeds that fail on `542d7a9`](testing/failed-simulator-seeds.md)
- [The recorded history omits a read that gave a position](testing/history-omits-empty-read.md)
- [The workload refreshed the routes of another role](testing/workload-route-of-other-role.md)
- [Wrong answers that were seen, but not traced](testing/untraced-wrong-answers.md)
- [Two tests rejected a correct answer](testing/tests-reject-correct-answers.md)
- [A test's seventh node used another worker's ports](testing/seven-nodes-share-ports.md)
- [Observations that were not reproduced (open)](testing/unreproduced-observations.md)
- [Tests that were relaxed or removed, or lack cases (partly fixed)](testing/weakened-tests.md)
- [The workload left a topic behind](testing/workload-leaves-a-topic.md)
- [The manual of 0.4.0 contradicted itself, its help texts or its defaults in 43 places](testing/manual-contradictions.md)
- [The checkers' histories lacked the combinations behind known bugs](testing/missing-combinations.md)
- [The checker demanded that a dead node's failed requests keep a fork alive](testing/checker-ignores-silence-bound.md)
- [The harness ran `cluster init` before its nodes answered](testing/init-precedes-nodes.md)
- [The tests of the links' fixes had not been seen to fail](testing/link-tests-on-release-0.4.md)
- [The derived checker reported two effects of a compaction pass as violations](testing/checker-ignores-compaction-passes.md)
- [A test's reader took a stopped fork's error for a failure](testing/stopped-fork-error-fails-reader.md)
- [A new cluster's first leader handed over during a test](testing/first-leader-hands-over.md)
- [A test waited for a compaction pass that was not due](testing/forks-hold-four-bases.md)
- [The test of growth failed on a contended host](testing/growth-test-on-a-contended-host.md)
- [A client of an earlier test reached a later cluster](testing/leaked-client-reaches-later-cluster.md)
- [Most entries did not record that their tests fail without the fix](testing/tests-without-their-fixes.md)

## Transactions

- [An agent's transactions stalled production, and took its memory and disk](transactions/agent-transactions-bypass-admission.md)
- [A commit succeeded without a refused batch](transactions/commit-lacks-refused-batch.md)
- [Delayed requests reached the next transaction, and kafkajs could not commit after a reconnection](transactions/delayed-requests-reach-next-transaction.md)
- [An evicted abort or transactional ID counted as one that never existed](transactions/forgotten-state-counts-as-absent.md)
- [A copy on a fork fences production, and kafkajs stores an unkeyed retry twice](transactions/indistinguishable-producers.md)
- [A node that was cut off from its peers ended aiokafka's transactional producers](transactions/isolated-node-stops-aiokafka.md)
- [After an abort, kafkajs committed some records twice and others never](transactions/kafkajs-loses-records-after-abort.md)
- [librdkafka's transactions can block or fail after one fault (open)](transactions/librdkafka-transaction-stalls.md)
- [After a forced recovery, a restarted transactional producer got a used epoch](transactions/recovery-repeats-epoch.md)
- [A commit succeeded without a batch that was damaged in transit](transactions/commit-lacks-corrupt-batch.md)
- [After an abort, one lost response failed all later transactions of kafkajs](transactions/kafkajs-stops-after-lost-response.md)
- [A split batch failed kafka-python's commit with an old `api_version`](transactions/split-batch-fails-commit-with-api-version.md)
- [aiokafka committed without the batch of a partition that had no leader](transactions/aiokafka-commits-without-expired-batch.md)
- [kafkajs committed without a partition whose leader had moved](transactions/kafkajs-commits-without-moved-partition.md)
- [A second send of kafkajs hid an omitted batch](transactions/kafkajs-second-send-hides-omitted-batch.md)
- [aiokafka committed without an expired batch if the cut-off leader kept its term](transactions/aiokafka-commits-without-batch-of-cut-off-leader.md)
- [A retry of kafkajs lost records of a committed transaction](transactions/kafkajs-retry-loses-records.md)
- [A topic's recreation fails the next commit of kafkajs (open)](transactions/kafkajs-commit-refused-after-recreation.md)
- [A connection that ends only for kafkajs hides its retry (open)](transactions/kafkajs-half-open-connection.md)
- [kafkajs commits without the record of a lost second addition](transactions/kafkajs-second-addition-lost.md)
- [A replay node's join failed kafkajs's commits on forks for 5 minutes](transactions/kafkajs-commit-refused-after-replay-join.md)
- [kafka-python 2 was taken for kafkajs](transactions/kafka-python-2-taken-for-kafkajs.md)
- [kafkajs loses or repeats committed records after a close at its first addition](transactions/kafkajs-first-addition-lost.md)
- [An idle close of the coordinator's connection fails kafkajs's commit (partly fixed)](transactions/kafkajs-idle-coordinator-fails-commit.md)
- [A producer from release 0.4 committed a transaction whose start a recovery had lost](transactions/upgraded-producer-commits-lost-transaction.md)
- [kafka-python 2 hung in its first offsets after an abort](transactions/kafka-python-2-hangs-after-abort.md)
- [A drain made a kafkajs commit succeed without a record (partly fixed)](transactions/kafkajs-addition-refused-by-former-coordinator.md)

## State of the bugs of release 0.4.0

Model-written testers showed each bug of the three sets, and most later finds, with a script on real processes. A name in the first column is that script's.
The audit, also model-written, read the manual, the tests and the code.

| Source | Bugs | Fixed | Partly fixed | Open | Proven unfixable |
| --- | ---: | ---: | ---: | ---: | ---: |
| [Set `worst`](#set-worst): losses, duplicates, crashes and security holes | 44 | 38 | 5 | 0 | 1 |
| [Set `wrong_answers`](#set-wrong_answers) | 47 | 44 | 3 | 0 | 0 |
| [Set `outages`](#set-outages): hangs, stops of production and the memory limit | 46 | 37 | 7 | 1 | 1 |
| [Later finds](#later-finds) | 254 | 187 | 44 | 20 | 3 |
| [Other reports](#other-reports), without a script | 17 | 12 | 2 | 2 | 1 |
| [The audit of 0.4.0](#audit-losses), some of whose rows the scripts show too | 81 | 18 | 18 | 32 | 13 |

- A row with several scripts counts once for each. The test of an open bug, and that of a remainder, is an expected failure, unless its row says otherwise. A remainder that was found by reading or reasoning has none.
- A bug is partly fixed if its symptom remains in a case that its entry names.
- It is proven unfixable only once someone other than the proof's author has checked the proof.
- The [testers' checks of release 0.5](../testing/release-0.5-check.md) say what was tried, and what was not.
- Each fixed script of `worst` and `wrong_answers`, and each fixed loss, wrong answer and security hole of the audit, has a test that was [seen to fail](testing/tests-without-their-fixes.md) without its fix.
- Many fixes apply only at protocol version 7. Costs are reasoned and not measured, unless the entry has figures. A [measurement](../measurements/cost-of-fixes.md) has their total.

#### The scripts on release 0.5

On `199502d4`, 41 of the 44 scripts of `worst` passed, all 47 of `wrong_answers`, 42 of the 46 of `outages`, and 134 of the 136 for earlier releases' bugs.
Of 12 further modes, all passed but the one of `kafkajs_unkeyed_retry_stored_twice`. Each ran once, on a loaded host.

- `kafkajs_unkeyed_retry_stored_twice`, `copy_on_fork_fences_production`, and `cut_off_nodes_serve_dropped_user` for a service, show limits with checked proofs.
- `dead_replay_node_stops_expiry` and `kafkajs_cannot_commit_after_reconnection` show open bugs.
- Three scripts fail in their setup by design. The failover of `revoked_group_grant_erases_copied_offsets` needs `--keep-offsets`, and the restore of [`replay_node_keeps_abandoned_map`](restores/replay-node-keeps-abandoned-map.md) needs `--keep-credentials`.
  Both pass with that option. `test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked` and `test_replay_node_that_was_paused_during_a_restore_serves_no_abandoned_grant` replace them.
  The split of `fork_tails_prolong_split` is refused, which `test_split_is_refused_above_the_default_tail_limit` expects.
- `store_hang_exceeds_error_bound` failed in its setup, since a read returned records although the store was paused. It then passed 2 of 2 runs. That setup [fails intermittently](../testing/release-0.5-check.md#scripts-and-demo-on-199502d4), also on `bc4f77ff`, and the cause was not traced.

### Set `worst`

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| `evicted_aiokafka_undoes_reset` | Partly fixed: not on a new connection, if the offset is deleted, missing in the backup, set by aiokafka or committed since. That is proven unfixable | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `former_member_does_not_undo_a_reset`, `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection` | An evicted member gets its uncommitted records again |
| `old_cluster_acknowledges_after_claim` | Partly fixed: for all but a node that cannot read the store in time, for which it is proven unfixable | [old-cluster-acknowledges-after-claim](restores/old-cluster-acknowledges-after-claim.md) | `old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix`, `old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing`, `test_node_that_was_paused_during_a_claim_acknowledges_no_append` | `claim-objects` takes 10 s, and in a drill stops the original. While the store hangs, appends wait 2 s after a start or a pause |
| `recovery_empties_split_partitions` | Partly fixed: by reading, a repeated split can stall if the child's survivor has only some copies, or a full survivor has freed only a base or certain pinned records | [recovery-empties-split-partitions](restores/recovery-empties-split-partitions.md) | `survivor_that_has_missed_several_splits_keeps_the_records_of_their_ancestor`, `survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both`, `survivor_that_has_freed_the_moved_records_of_a_split_finishes_it_from_the_copies`, `survivor_that_has_missed_one_split_and_imported_an_unfinished_one_keeps_the_records_of_both`, `recovery_drops_the_forks_whose_moved_records_the_survivor_has_freed_and_keeps_their_topic` | A second copy. Forks whose moved records the survivor has freed are dropped |
| `cut_off_nodes_serve_dropped_user` | Partly fixed: for all but services, for which it is proven unfixable | [cut-off-nodes-serve-dropped-user](security/cut-off-nodes-serve-dropped-user.md) | `test_only_services_are_served_without_the_controller`, [Expected failure](../../tests/known_bugs/cut_off_nodes_serve_dropped_user.py) | Agents, and administrators other than `admin`, need the controller |
| `kafkajs_commit_after_abort_loses_records` | Partly fixed: not for a delayed batch with an ignored failure or a timeout | [kafkajs-loses-records-after-abort](transactions/kafkajs-loses-records-after-abort.md) | `test_send_to_several_partitions_is_exact_after_an_abort`, `test_reconnection_within_a_transaction_after_an_abort_loses_no_record` | After an abort, a lost connection can cost kafkajs its transaction |
| `kafkajs_unkeyed_retry_stored_twice` | Proven unfixable | [indistinguishable-producers](transactions/indistinguishable-producers.md) | [Expected failure](../../tests/known_bugs/kafkajs_unkeyed_retry_stored_twice.py) |  |
| `dropped_topic_stays_in_store` | Fixed | [bases-taken-for-tails](compaction/bases-taken-for-tails.md) | `the_base_of_a_dropped_topic_leaves_the_store` | One object for each compacted topic in a round of uploads |
| `rejoined_member_commits_old_epoch`, `evicted_static_member_commits_transaction` | Fixed | [evicted-member-commits-transaction](groups/evicted-member-commits-transaction.md) | [`evicted_members.rs`](../../crates/groups/tests/coordinator/evicted_members.rs) | 12 bytes for each write of members |
| `recreated_topic_has_two_owners` | Fixed | [recreated-topic-has-two-owners](groups/recreated-topic-has-two-owners.md) | `partition_of_a_recreated_log_waits_for_the_owner_of_its_name_and_index` | The partition waits for its old owner |
| `recreated_topic_skips_records` | Fixed | [recreated-topic-skips-records](groups/recreated-topic-skips-records.md) | `test_running_group_starts_at_the_first_record_of_a_recreated_topic`, `test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic` | One more entry in each shard for a deletion; in a branch, a read in each shard with groups |
| `delete_records_trims_compacted_topic` | Fixed | [delete-records-trims-compacted-topic](interfaces/delete-records-trims-compacted-topic.md) | `test_delete_records_needs_the_policy_delete` | Such a request is refused |
| `keyed_append_lost_in_split` | Fixed | [keyed-append-lost-in-split](interfaces/keyed-append-lost-in-split.md) | `split_during_the_grouping_divides_no_shard` | None |
| `keyed_retry_misses_first_attempt`, `http_retry_refused_by_record_rules` | Fixed | [retry-refused-before-lookup](interfaces/retry-refused-before-lookup.md) | [`test_append_retries.py`](../../tests/http_api/test_append_retries.py) | A topic's first partitioner counts as a change |
| `stalled_body_gets_final_error` | Fixed | [stalled-body-gets-final-error](interfaces/stalled-body-gets-final-error.md) | `body_times_out_only_without_progress_and_retriably` | A slow client holds memory for 20 s for each 64 KiB |
| `revoked_group_grant_erases_copied_offsets`, `moved_group_loses_copied_offsets` | Fixed | [absent-offsets](links/absent-offsets.md) | `test_offset_stays_after_the_source_has_stopped_listing_its_group`, `test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked` | A group that the source has dropped stays in the copy |
| `cutover_accepts_trial_offset` | Fixed | [absent-offsets](links/absent-offsets.md) | `test_cutover_refuses_an_offset_that_only_the_target_has` | More cut-overs need `--keep-offsets` |
| `open_transaction_hides_link_lag` | Fixed | [hidden-lag](links/hidden-lag.md) | `test_lag_counts_the_records_behind_an_open_transaction` | A partition can stop needlessly |
| `cutover_skips_records_of_recreated_topic` | Fixed | [offsets-below-a-recreated-topic](links/offsets-below-a-recreated-topic.md) | `test_offset_of_an_earlier_source_topic_becomes_the_first_offset` | Not measured |
| `link_replaces_local_retention` | Fixed | [replaced-local-retention](links/replaced-local-retention.md) | `test_local_retention_outlasts_a_change_of_the_source_policy` | Not measured |
| `resumed_node_refuses_keyed_retry` | Fixed | [resumed-node-uses-old-configs](producers/resumed-node-uses-old-configs.md) | [`test_resumed_nodes.py`](../../tests/consistency/test_resumed_nodes.py), `test_keyed_append_follows_the_new_partitioner` | Appends need the map lease: a peer round every 225 ms |
| `promotion_misses_purged_tombstone` | Fixed | [check-misses-hidden-records](promotion/check-misses-hidden-records.md) | `test_purged_tombstone_below_the_fork_point_refuses_the_promotion` | None |
| `continuous_promotion_ignores_open_transaction` | Fixed | [check-misses-hidden-records](promotion/check-misses-hidden-records.md) | `test_continuous_fork_has_not_seen_records_behind_an_open_transaction` | More reads in the check |
| `narrow_fork_promotes_over_open_transaction` | Fixed | [check-misses-hidden-records](promotion/check-misses-hidden-records.md) | `test_fork_without_the_records_of_an_open_transaction_conflicts_with_it` | More reads in the check |
| `second_promotion_overwrites_conflict`, `own_promotion_counts_as_conflict` | Fixed | [check-skips-compacted-batch](promotion/check-skips-compacted-batch.md) | `test_check_compares_each_record_of_a_compacted_batch` | None |
| `python_exit_hides_failed_records` | Fixed | [python-exit-hides-failure](python/python-exit-hides-failure.md) | `test_unseen_failure_sets_the_exit_status` | The exit status is 120 |
| `python_query_hides_failed_record` | Fixed | [python-query-hides-failure](python/python-query-hides-failure.md) | `test_query_leaves_a_failure_to_flush_and_close` | None |
| `query_aborts_nodes` | Fixed | [query-aborts-nodes](reads/query-aborts-nodes.md) | `each_failed_allocation_gives_the_result_or_a_refusal`, `test_queries_that_ended_nodes_get_a_result_or_an_error` | A budget can be exceeded by one value |
| `drill_routes_agents_to_original` | Fixed | [drill-routes-agents-to-original](restores/drill-routes-agents-to-original.md) | `test_restored_cluster_names_no_replay_node_of_its_original` | A restore sets protocol version 7 |
| `untagged_producer_survives_restore` | Fixed | [untagged-producer-survives-restore](restores/untagged-producer-survives-restore.md) | `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production` | A shard starts at most 1,152 producers a second |
| `dropped_admin_recovers_old_disk`, `one_node_copy_authorizes_dropped_user` | Fixed | [old-disk-accepts-dropped-login](security/old-disk-accepts-dropped-login.md) | `test_old_disk_alone_serves_no_dropped_user` | Only `admin` logs in to a restarted node without a lease |
| `query_skips_acceptance` | Fixed | [query-skips-acceptance](security/query-skips-acceptance.md) | `test_administrator_queries_only_an_accepted_fork` | An administrator must accept the fork |
| `agent_aborts_stall_production` | Fixed | [agent-transactions-bypass-admission](transactions/agent-transactions-bypass-admission.md) | `test_abort_is_charged_for_each_partition`, `eviction_does_not_scan_the_table` | Agents' transactions are paced |
| `agent_transactions_fill_disk` | Fixed | [agent-transactions-bypass-admission](transactions/agent-transactions-bypass-admission.md) | `agent_ends_its_transaction_but_adds_nothing_while_forks_lack_disk_space` | Agents' transactions can be refused |
| `agent_transactions_exceed_memory` | Fixed | [agent-transactions-bypass-admission](transactions/agent-transactions-bypass-admission.md) | `long_names_count_against_the_participants_of_agents` | Long names count against the limit |
| `commit_succeeds_after_sequence_gap`, `recreated_topic_loses_committed_records` | Fixed | [commit-lacks-refused-batch](transactions/commit-lacks-refused-batch.md) | [`test_refused_batches.py`](../../tests/transactions/test_refused_batches.py) | One commit for each refused request |
| `delayed_offsets_join_next_transaction` | Fixed | [delayed-requests-reach-next-transaction](transactions/delayed-requests-reach-next-transaction.md) | `test_delayed_offsets_of_an_abort_do_not_join_the_next_transaction` | One retriable error after an abort |
| `evicted_id_unfences_producer` | Fixed | [forgotten-state-counts-as-absent](transactions/forgotten-state-counts-as-absent.md) | `agent_with_many_ids_evicts_only_its_own_idle_ones` | An evicted producer must be replaced |
| `forgotten_abort_commits_delayed_batch` | Fixed | [forgotten-state-counts-as-absent](transactions/forgotten-state-counts-as-absent.md) | `delayed_batch_does_not_commit_after_the_eviction_of_its_abort` | A retriable error after an eviction |

### Set `wrong_answers`

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| `linked_fork_lacks_keys` | Partly fixed: by reasoning, not through a cluster of release 0.4, or for holes copied before protocol version 7 | [linked-fork-lacks-keys](links/linked-fork-lacks-keys.md) | `test_fork_among_records_that_the_source_has_compacted_is_refused` | Some exact fork points are refused |
| `linked_fork_splits_transaction` | Partly fixed: not through a cluster of release 0.4 in which the link's user is no administrator | [linked-fork-splits-transaction](links/linked-fork-splits-transaction.md) | `test_end_of_a_copy_is_forked_only_with_whole_transactions`, `test_copy_of_a_copy_in_release_0_4_is_forked_only_with_whole_transactions`, `test_records_that_release_0_4_has_copied_are_forked_only_with_whole_transactions`, `test_copy_that_release_0_4_hides_from_the_link_is_forked_only_with_whole_transactions` | A fork at the end is refused while transactions overlap for 5 s, behind a copy in release 0.4, and after an upgrade until `link run` has confirmed the copy. Two ListOffsets and one entry in each shard, up to every 50 ms |
| `link_misses_tombstone_after_config_change` | Partly fixed: with a Kafka or 0.4 source, the partition stops only after it has copied later records, and values from before an accepted loss are not compared. No real Kafka broker was run | [missed-tombstones](links/missed-tombstones.md) | `test_partition_stops_if_the_source_has_purged_a_key_with_new_configs`, `link_stops_at_a_hole_of_kafka_without_a_known_policy_unless_it_is_in_the_first_copy`, `test_partition_stops_if_a_source_that_reports_no_purge_has_restored_its_policy`, `test_fork_has_no_key_whose_tombstone_a_stopped_copy_has_missed` | DescribeConfigs after a fetch with holes. With such a source, one more read of both clusters after a first copy, and after a lag behind a pass |
| `branch_cuts_output_below_copied_offset` | Fixed | [branch-cuts-output-below-copied-offset](branches/branch-cuts-output-below-copied-offset.md) | `test_branch_has_the_output_of_each_input_below_a_plain_commit` | None |
| `rerun_skips_input_of_uncommitted_partition`, `rerun_skips_topic_without_offsets`, `rerun_skips_intermediate_partition` | Fixed | [branch-skips-input](branches/branch-skips-input.md) | `test_rerun_reads_each_partition_without_an_offset_from_its_start` | More refusals |
| `branch_skips_compacted_input` | Fixed | [branch-skips-input](branches/branch-skips-input.md) | `test_branch_point_is_refused_once_its_input_is_compacted` | More refusals |
| `branch_drops_offset_metadata` | Fixed | [copied-offsets-lose-metadata](branches/copied-offsets-lose-metadata.md) | `test_copied_offset_keeps_its_metadata` | Larger branch points |
| `base_outlives_retention` | Fixed | [bases-taken-for-tails](compaction/bases-taken-for-tails.md) | `retention_passes_the_expired_records_of_an_evicted_base` | Reads of the store |
| `usage_omits_current_base` | Fixed | [bases-taken-for-tails](compaction/bases-taken-for-tails.md) | `a_fork_that_alone_holds_the_current_base_is_charged_for_it` | None |
| `pass_changes_timestamps_for_sarama` | Fixed | [rewritten-batches](compaction/rewritten-batches.md) | `a_base_has_no_batch_that_adds_a_delta_to_a_missing_timestamp` | None |
| `fast_clock_cuts_fork_by_time` | Fixed | [fast-clock-sets-append-time](forks/fast-clock-sets-append-time.md) | `test_one_fast_clock_does_not_set_the_log_append_time` | None |
| `fork_by_time_lacks_deleted_key` | Fixed | [fork-by-time-among-removed-records](forks/fork-by-time-among-removed-records.md) | `test_fork_at_a_time_before_a_transactional_tombstone_is_refused`, `test_fork_at_the_time_of_a_compacted_record_that_is_out_of_order_is_refused`, `test_fork_at_a_time_before_a_tombstone_that_release_0_4_has_purged_is_refused` | One more tombstone stays, and a timestamp for each base |
| `fork_before_retention_is_empty` | Fixed | [fork-by-time-among-removed-records](forks/fork-by-time-among-removed-records.md) | `test_fork_at_a_time_among_deleted_records_is_refused` | A time just before the first record can be refused |
| `fork_tears_transaction_in_split` | Fixed | [fork-tears-transaction-in-split](forks/fork-tears-transaction-in-split.md) | `test_fork_during_a_split_has_no_record_of_an_open_transaction` | None |
| `consume_succeeds_without_records` | Fixed | [consume-succeeds-without-records](interfaces/consume-succeeds-without-records.md) | `test_until_end_continues_after_deleted_records_and_fails` | None |
| `unread_link_is_not_a_problem` | Fixed | [hidden-lag](links/hidden-lag.md) | `unread_partition_counts_from_its_creation` | Not measured |
| `delayed_report_hides_missed_tombstone` | Fixed | [missed-tombstones](links/missed-tombstones.md) | `link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention` | A read of the target every 2 s |
| `resumed_node_uses_old_partitioner`, `resumed_node_ignores_record_rules`, `resumed_node_forks_with_old_configs` | Fixed | [resumed-node-uses-old-configs](producers/resumed-node-uses-old-configs.md) | [`test_resumed_nodes.py`](../../tests/consistency/test_resumed_nodes.py) | Appends need the map lease: a peer round every 225 ms |
| `archived_retry_has_wrong_append_time` | Fixed | [timestamp-bounds-refuse-new-epoch](producers/timestamp-bounds-refuse-new-epoch.md) | [`timestamp_bounds.rs`](../../crates/simulator/tests/scenarios/timestamp_bounds.rs) | 8 bytes for each recent batch; an archived retry gets no append time |
| `promotion_counts_skipped_offsets` | Fixed | [offsets-counted-as-records](promotion/offsets-counted-as-records.md) | `test_report_counts_only_offsets_with_records` | The new field `pending_hole_count` |
| `insertion_gets_present_timestamp` | Fixed | [offsets-counted-as-records](promotion/offsets-counted-as-records.md) | `test_insertion_after_offsets_without_records_gets_the_previous_timestamp` | A short read |
| `unchanged_check_counts_aborted_records` | Fixed | [offsets-counted-as-records](promotion/offsets-counted-as-records.md) | `test_check_unchanged_ignores_an_aborted_transaction` | A short read |
| `partial_promotion_splits_transaction` | Fixed | [promotion-splits-transaction](promotion/promotion-splits-transaction.md) | `test_late_conflict_splits_no_transaction` | The rest of a transaction follows a late conflict, which is reported |
| `skipped_conflict_splits_transaction` | Fixed | [promotion-splits-transaction](promotion/promotion-splits-transaction.md) | `test_skip_conflicts_takes_no_part_of_a_transaction` | `skip_conflicts` is refused beside transactions |
| `python_fork_keeps_old_partitioner` | Fixed | [python-fork-keeps-partitioner](python/python-fork-keeps-partitioner.md) | `test_fork_handle_follows_the_partitioner_of_its_topic` | DescribeConfigs every 5 s |
| `continuous_diff_invents_differences` | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | `test_untouched_continuous_fork_equals_its_growing_parent` | Not measured |
| `query_omits_acknowledged_records`, `page_reports_false_end_offset` | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | [`test_complete_reads.py`](../../tests/http_api/test_complete_reads.py) | A stream waits up to 20 s for an open transaction |
| `mcp_omits_last_records` | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | `test_negative_offset_counts_records` | A negative offset reads twice |
| `reader_misses_compacted_key` | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | `test_readers_fail_after_compaction_has_passed_their_end` | The read fails if a pass goes beyond its end |
| `query_regroups_operators`, `query_groups_before_filter`, `query_orders_by_shadowed_column`, `query_decimal_cast_becomes_integer`, `query_key_bound_ignores_collation`, `query_jsonb_extraction_is_null`, `query_fails_on_invalid_json`, `query_join_misses_numeric_keys` | Fixed | [query-differs-from-sqlite](reads/query-differs-from-sqlite.md) | [`differential.rs`](../../crates/query/tests/differential.rs) | Rarer forms hold their rows in memory; `->>` nests about six deep |
| `query_now_differs_between_pages`, `query_merges_binary_headers` | Fixed | [query-differs-from-sqlite](reads/query-differs-from-sqlite.md) | [`engine.rs`](../../crates/query/tests/engine.rs) | None |
| `query_changes_floats`, `query_returns_null_for_infinity` | Fixed | [query-differs-from-sqlite](reads/query-differs-from-sqlite.md) | `test_floats_are_exact` | None |
| `restarted_empty_node_confirms_old_map` | Fixed | [restarted-empty-node-confirms-old-map](reads/restarted-empty-node-confirms-old-map.md) | `test_restart_does_not_confirm_an_old_map` | None |

### Set `outages`

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| `dead_replay_node_stops_expiry` | Open: its fix was undone. A tester confirmed that two promises exclude each other, but found that the unbounded pause is a choice | [dead-replay-node-stops-expiry](forks/dead-replay-node-stops-expiry.md) | [Expected failure](../../tests/known_bugs/dead_replay_node_stops_expiry.py) |  |
| `rack_consumer_stalls_on_silent_node` | Partly fixed: not with one partition on each leader; a tester rejected the proof for that | [redirect-strands-consumer](reads/redirect-strands-consumer.md) | `test_leader_keeps_one_of_several_partitions_that_one_follower_would_get`, `test_consumer_with_one_partition_on_each_leader_keeps_two_nodes` | One partition on each leader can cross racks |
| `search_needs_controller` | Partly fixed: for named partitions; the rest is proven unfixable | [search-needs-controller](reads/search-needs-controller.md) | `test_search_and_query_need_no_controller`, `test_search_and_query_of_all_partitions_need_no_controller` | None |
| `saturated_link_blocks_elections` | Partly fixed: a failover still waits for a follower that has fallen behind; pacing its shard failed, and was undone | [saturated-links](replication/saturated-links.md), [follower-lags-on-saturated-links](replication/follower-lags-on-saturated-links.md) | `shards_of_a_lost_node_take_appends_although_the_other_links_are_saturated`, `follower_on_the_slower_of_two_saturated_links_stays_ready_for_a_failover`, `failover_waits_for_no_large_batch_on_a_slow_link` | About 27 probes a second to each peer. Leaders do not return to their preferred nodes across full links |
| `wide_shard_exhausts_memory` | Partly fixed: summaries still grow until retention, at a quarter of the rate | [checkpoints-fragment-logs](resources/checkpoints-fragment-logs.md) | `any_number_of_logs_with_many_chunks_makes_no_checkpoint_due`, `a_small_chunk_takes_at_most_16_bytes`, [`wide_topic_exceeds_memory`](../../tests/known_bugs/wide_topic_exceeds_memory.py) | A lookup decodes up to 128 summaries |
| `pins_block_production` | Partly fixed: not for rising ingest without an effective size limit, or a lost node's replicas; testers rejected both proofs | [pins-block-production](resources/pins-block-production.md) | `retention_that_fits_only_without_a_fork_is_refused`, `status_and_error_name_the_fork_that_fills_the_disk`, `lost_replica_is_rebuilt_although_a_fork_pins_its_history` | A new topic or a higher retention can be refused |
| `delayed_addition_times_out_next_transaction` | Partly fixed: not if the coordinator moves away and back | [delayed-requests-reach-next-transaction](transactions/delayed-requests-reach-next-transaction.md) | `test_delayed_addition_opens_no_transaction`, `test_addition_is_late_after_its_coordinator_has_moved_away_and_back` | One more peer call through a replay node |
| `kafkajs_cannot_commit_after_reconnection` | Partly fixed: only for a producer of one topic with one partition, whose coordinator has neither moved nor restarted. The script fails, as on release 0.4 | [delayed-requests-reach-next-transaction](transactions/delayed-requests-reach-next-transaction.md), [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_commit_to_a_sole_partition_succeeds_on_a_new_connection`, `test_commit_succeeds_on_a_new_connection`, `test_commit_to_a_sole_partition_succeeds_after_a_restart_of_its_coordinator` | Not measured |
| `copy_on_fork_fences_production` | Proven unfixable | [indistinguishable-producers](transactions/indistinguishable-producers.md) | [Expected failure](../../tests/known_bugs/copy_on_fork_fences_production.py) |  |
| `pass_exceeds_batch_limit` | Fixed | [rewritten-batches](compaction/rewritten-batches.md) | `a_large_zstd_batch_keeps_its_distant_repetitions_compressed` | A partition whose batch would exceed 16 MiB stays uncompacted |
| `open_transactions_refuse_forks` | Fixed | [forks-beside-wide-transactions](forks/forks-beside-wide-transactions.md) | `compact_cuts_of_wide_transactions_fit_a_descriptor` | Not measured |
| `forks_beside_transactions_exceed_memory` | Fixed | [forks-beside-wide-transactions](forks/forks-beside-wide-transactions.md) | `observation_lists_only_the_writes_to_its_partitions` | Not measured |
| `recursive_drop_stalls_controller` | Fixed | [recursive-drop-stalls-controller](forks/recursive-drop-stalls-controller.md) | `descendants_of_a_chain_share_its_entries` | Not measured |
| `refused_leave_stops_static_member` | Fixed | [refused-leave-stops-static-member](groups/refused-leave-stops-static-member.md) | `static_consumer_departs_on_a_connection_from_before_the_term` | None |
| `slow_network_stalls_link`, `slow_network_stalls_consume` | Fixed | [slow-network-stalls-client](interfaces/slow-network-stalls-client.md) | `response_that_keeps_arriving_outlasts_the_request_timeout` | A copier starts with fetches of 256 KiB |
| `recreated_partition_has_no_end` | Fixed | [offsets-below-a-recreated-topic](links/offsets-below-a-recreated-topic.md) | `test_consumer_below_the_first_offset_reaches_the_end_of_an_empty_partition` | Not measured |
| `fork_tails_prolong_split` | Fixed by a refusal | [split-freeze-stops-production](membership/split-freeze-stops-production.md) | `test_split_is_refused_above_the_default_tail_limit`, which [does not bound](membership/split-freeze-stops-production.md#verdict-on-the-replaced-script) an accepted split's pause, `shard_with_too_many_tails_is_split_only_after_their_forks_are_dropped` | A shard with more than `max_split_tails` tails does not spread, and the status does not say so |
| `split_needs_controller` | Fixed | [split-freeze-stops-production](membership/split-freeze-stops-production.md) | `split_serves_partitions_and_groups_while_the_controller_commits_nothing` | The parent keeps its copies until the controller returns |
| `slow_store_stalls_replay` | Fixed | [slow-store-stalls-replay](object-store/slow-store-stalls-replay.md) | `reads_adapt_to_a_slow_link_and_to_its_recovery` | Three reads at a time after an outage |
| `log_append_time_blocks_producer`, `archived_producer_refused_forever` | Fixed | [timestamp-bounds-refuse-new-epoch](producers/timestamp-bounds-refuse-new-epoch.md) | [`timestamp_bounds.rs`](../../crates/simulator/tests/scenarios/timestamp_bounds.rs) | 8 bytes for each recent batch; an archived retry gets no append time |
| `kafkajs_rack_consumer_stalls_after_restart` | Fixed | [redirect-strands-consumer](reads/redirect-strands-consumer.md) | `test_client_that_names_no_software_is_not_redirected_in_version_11` | kafkajs reads from leaders |
| `shard_caches_exceed_memory` | Fixed | [shard-caches-exceed-memory](replay-nodes/shard-caches-exceed-memory.md) | `a_replay_node_refuses_the_tails_that_exceed_its_budget_until_others_are_idle` | Nested forks beyond the budget get a retriable error |
| `hung_segment_write_stops_leader` | Fixed | [hung-writes-stop-leader](replication/hung-writes-stop-leader.md) | `replica_with_one_hung_write_hands_over_and_the_status_names_it` | A timer for each disk operation of a flush |
| `hung_wal_write_blocks_replication` | Fixed | [hung-writes-stop-leader](replication/hung-writes-stop-leader.md) | `requests_for_an_unknown_file_system_run_on_a_kernel_worker` | A kernel worker for each request, except on ext4 and XFS |
| `restart_loop_distrusts_disks` | Fixed | [restart-loop-distrusts-disks](replication/restart-loop-distrusts-disks.md) | `failed_starts_leave_the_last_working_boot_and_its_end` | None |
| `slow_link_keeps_leadership` | Fixed | [saturated-links](replication/saturated-links.md) | `node_whose_link_is_too_slow_for_its_load_stops_leading` | Its pending appends have an unknown outcome |
| `hung_read_stalls_all_history`, `unreadable_checkpoint_is_never_repaired` | Fixed | [unreadable-files](replication/unreadable-files.md) | [`unreadable_files.rs`](../../crates/simulator/tests/scenarios/unreadable_files.rs) | A timer for each read of a segment |
| `pass_fills_disks`, `pass_fills_disks_without_store` | Fixed | [background-writes-fill-disks](resources/background-writes-fill-disks.md) | [`background_writes.rs`](../../crates/simulator/tests/scenarios/capacity/background_writes.rs) | On a nearly full disk, a pass reads its input once more |
| `split_fills_disks`, `stalled_split_fills_disks` | Fixed | [background-writes-fill-disks](resources/background-writes-fill-disks.md) | [`background_writes.rs`](../../crates/simulator/tests/scenarios/capacity/background_writes.rs) | An abandoned split leaves an empty shard |
| `forks_fragment_production` | Fixed | [checkpoints-fragment-logs](resources/checkpoints-fragment-logs.md) | `only_new_logs_hasten_a_checkpoint_and_only_by_their_memory` | A checkpoint can take 16 ms of the replication thread |
| `collector_exhausts_memory` | Fixed | [collector-exhausts-memory](resources/collector-exhausts-memory.md) | `the_pins_of_a_wide_owner_are_split_in_linear_space` | Twice as many ranges in an entry |
| `compressed_batches_exceed_memory` | Fixed | [expansion-exceeds-limits](resources/expansion-exceeds-limits.md) | [`large_batches.rs`](../../crates/kafka/tests/large_batches.rs) | Fork threads share one lock for batches above 4 MiB |
| `json_escapes_exceed_memory` | Fixed | [expansion-exceeds-limits](resources/expansion-exceeds-limits.md) | `test_text_with_long_escapes_is_base64` | Text with thousands of control characters can be Base64 |
| `query_expands_headers`, `query_outlives_time_limit` | Fixed | [expansion-exceeds-limits](resources/expansion-exceeds-limits.md) | [`engine.rs`](../../crates/query/tests/engine.rs) | None |
| `edits_decompress_batch_repeatedly` | Fixed | [expansion-exceeds-limits](resources/expansion-exceeds-limits.md) | `test_close_edits_share_their_reads` | Edits read 256 offsets ahead |
| `late_part_of_drained_node_is_accepted` | Fixed | [late-part-of-drained-node](restores/late-part-of-drained-node.md) | `test_later_part_of_a_node_without_replicas_is_restored_empty` | None |
| `node_without_backup_cannot_move` | Fixed | [node-without-backup-cannot-move](restores/node-without-backup-cannot-move.md) | `test_node_without_a_backup_joins_at_another_address` | None |
| `transaction_listings_exceed_memory` | Fixed | [agent-transactions-bypass-admission](transactions/agent-transactions-bypass-admission.md) | `test_concurrent_listings_stay_within_the_memory_limit` | Agents' listings run one at a time |
| `delayed_initialization_fences_its_producer` | Fixed | [delayed-requests-reach-next-transaction](transactions/delayed-requests-reach-next-transaction.md) | `test_delayed_initialization_does_not_fence_its_producer` | One more peer call through a replay node |
| `isolated_node_stops_aiokafka_producer` | Fixed | [isolated-node-stops-aiokafka](transactions/isolated-node-stops-aiokafka.md) | `isolated_node_answers_the_coordinator_lookup_of_aiokafka` | None |

### Later finds

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| `branch_refused_for_former_consumer` | Open: a regression since 0.4, by a fix that stays because its bug skipped records | [copied-group-skips-recreated-topic](groups/copied-group-skips-recreated-topic.md) | [Expected failure](../../tests/known_bugs/branch_refused_for_former_consumer.py) |  |
| A copy by release 0.4 whose source topic is gone cannot be forked at its end | Open: a regression since 0.4 | [linked-fork-splits-transaction](links/linked-fork-splits-transaction.md) | None |  |
| A `link run` of release 0.4 beside a current one blocks a cut-over, and forks at the end | Open: a regression since 0.4. The changelog has the upgrade step | [missed-tombstones](links/missed-tombstones.md) | None |  |
| A request for a producer ID beyond the limit waits for a later second | Open | [burst-refuses-producer-ids](producers/burst-refuses-producer-ids.md) | `burst_of_producers_waits_for_no_later_second` |  |
| kafka-python's commit hangs once its coordinator refuses a connection | Open: a bug of the client | [clients-recover-slowly](producers/clients-recover-slowly.md) | `test_kafka_python_commits_after_a_refused_connection` |  |
| A node's death during its coordinator lookup ends aiokafka's producer | Open: a bug of the client | [clients-recover-slowly](producers/clients-recover-slowly.md) | `test_aiokafka_starts_after_a_lost_coordinator_lookup` |  |
| `skip_conflicts_refuses_shared_key` | Open: a regression since 0.4, by a fix that stays because its bug promoted skipped keys | [skipped-key-promoted-in-other-partition](promotion/skipped-key-promoted-in-other-partition.md) | [Expected failure](../../tests/known_bugs/skip_conflicts_refuses_shared_key.py) |  |
| `max_timestamp_of_fork_never_answered` | Open: no fix was built | [max-timestamp-lookup-never-ends](reads/max-timestamp-lookup-never-ends.md) | [Expected failure](../../tests/known_bugs/max_timestamp_of_fork_never_answered.py) |  |
| `pins_block_production_beside_free_nodes` | Open: no fix was attempted | [pins-block-production](resources/pins-block-production.md) | `replicas_that_a_fork_fills_move_to_larger_nodes` |  |
| `small_response_keeps_whole_requests` | Open: no fix was built | [unsent-batches-keep-entries](resources/unsent-batches-keep-entries.md) | [Expected failure](../../tests/known_bugs/small_response_keeps_whole_requests.py) |  |
| `restore_of_open_backup_revives_user` | Open: no fix was built | [open-backup-revives-user](restores/open-backup-revives-user.md) | [Expected failure](../../tests/known_bugs/restore_of_open_backup_revives_user.py) |  |
| `parent_epoch_lowers_fork_offset` | Open: a regression of the raised epochs of forks; no fix was attempted | [parent-epoch-lowers-fork-offset](restores/parent-epoch-lowers-fork-offset.md) | `test_commit_to_a_fork_with_the_epoch_of_its_restored_parent_is_kept` |  |
| A forced recovery drops a child that inherits none of a freed fork's lost records | Open: shown only with segments that the tester deleted. Its fix stays, since the split stalled without it | [recovery-empties-split-partitions](restores/recovery-empties-split-partitions.md) | None |  |
| `recovery_lowers_offset_with_older_epoch` | Open: a regression since 0.4, by a fix that stays because its bug skipped records | [recovery-loses-topic-unnoticed](restores/recovery-loses-topic-unnoticed.md) | [Expected failure](../../tests/known_bugs/recovery_lowers_offset_with_older_epoch.py) |  |
| A topic's recreation fails the next commit of kafkajs | Open: a regression since 0.4, which accepts that retry and can commit a record twice | [kafkajs-commit-refused-after-recreation](transactions/kafkajs-commit-refused-after-recreation.md) | `test_recreation_fails_no_commit_with_keys` |  |
| `kafkajs_refusals_sustain_themselves` | Open: a regression since 0.4, by a check that stays because its bug lost records | [kafkajs-commit-refused-after-replay-join](transactions/kafkajs-commit-refused-after-replay-join.md) | None |  |
| `kafkajs_half_open_connection` | Open: an attempt refused transactions without a fault, and two that name one leader failed too. A tester found that its proof covers only checks at the commit | [kafkajs-half-open-connection](transactions/kafkajs-half-open-connection.md) | [Expected failure](../../tests/known_bugs/kafkajs_half_open_connection.py) |  |
| After an abort, a reconnection fails a whole transaction of kafkajs | Open | [kafkajs-loses-records-after-abort](transactions/kafkajs-loses-records-after-abort.md) | `test_reconnection_after_an_abort_fails_no_send_with_keys` |  |
| `kafkajs_trailer_hides_refused_batch` | Open | [split-batch-fails-commit-with-api-version](transactions/split-batch-fails-commit-with-api-version.md) | `test_equal_last_record_does_not_replace_an_oversized_batch` |  |
| A restart of its coordinator fails the transaction of kafka-python with an old `api_version` | Open: a regression since 0.4 | [split-batch-fails-commit-with-api-version](transactions/split-batch-fails-commit-with-api-version.md) | `test_unrecognized_kafka_python_commits_after_a_restart` |  |
| `nested_fork_by_time_refused_after_later_trim` | Partly fixed: a regression since 0.4; not for a parent from before protocol version 7, or one whose creation raced a trim | [later-trim-refuses-nested-fork](forks/later-trim-refuses-nested-fork.md) | `test_later_trim_refuses_no_fork_before_the_first_record_of_a_fork`, `test_later_trim_refuses_no_fork_of_a_fork_of_release_0_4` | 16 bytes for each descriptor |
| `cutover_loses_recreated_topic_start` | Partly fixed: not in a child of a branch whose topic was recreated, or for the lag of agents and branches; no fix of those was attempted | [copied-group-skips-recreated-topic](groups/copied-group-skips-recreated-topic.md) | `test_branch_and_lag_have_the_first_offset_of_a_recreated_topic`, `test_cutover_copies_the_start_of_a_group_that_ran_across_a_recreation` | A group that never reads the new topic has a lag there |
| A stalled listener refused a connection that followed a name's reuse | Partly fixed: not after a stall of 1 s | [stalled-listener-refuses-new-connection](late-requests/stalled-listener-refuses-new-connection.md) | `test_connection_that_follows_a_reuse_is_not_refused_after_a_pause`, `test_connection_that_follows_a_reuse_is_not_refused_after_a_pause_during_it` | One system call for each connection after a stall |
| `chained_links_split_transaction` | Partly fixed: by reasoning, not after the middle cluster's cut-over, or for an original beside a copy that has returned | [chained-links-split-transaction](links/chained-links-split-transaction.md) | `test_branch_over_two_links_of_the_source_has_no_part_of_a_transaction`, `test_branch_over_two_sources_has_no_part_of_a_transaction` | Such a branch is refused, also if its origins are unrelated; one more entry in each shard every 2 s |
| `cutover_hides_records_of_old_retention` | Partly fixed: the copy still deletes, so a failover lacks those records. With old timestamps, the cut-over misses compacted records, and those that the source deletes within 11 minutes. Neither has an expected failure | [cutover-hides-records-of-old-retention](links/cutover-hides-records-of-old-retention.md) | `test_cutover_refuses_a_copy_that_has_deleted_records_under_an_earlier_retention`, `test_cutover_waits_until_a_forklog_source_has_deleted_what_its_copy_has` | Such a cut-over needs `--accept-deleted-records` |
| `link_needs_source_controller` | Partly fixed: a regression since 0.4; not for holes of compaction, or a 0.4 source | [link-needs-source-controller](links/link-needs-source-controller.md) | `test_aborted_transaction_is_copied_without_the_controller_of_the_source` | None |
| `linked_continuous_fork_splits_transaction` | Partly fixed, by a refusal: by reasoning, not for other kinds of fork, a hidden parent, or a link that release 0.4 has created | [linked-continuous-fork-splits-transaction](links/linked-continuous-fork-splits-transaction.md) | `test_continuous_fork_of_a_following_copy_is_refused_as_a_source` | Such a link is refused even without transactions |
| `linked_fork_lacks_keys_after_policy_change` | Partly fixed: not through a cluster of release 0.4, or for holes copied before protocol version 7 | [linked-fork-lacks-keys-after-policy-change](links/linked-fork-lacks-keys-after-policy-change.md) | `test_fork_among_records_that_the_source_has_compacted_is_refused`, `test_fork_of_a_copy_of_a_copy_among_compacted_records_is_refused` | A description of the topic for each fetch with holes |
| `staged_cutover_splits_transaction` | Partly fixed: by reasoning, not in a copy of such a cluster | [staged-cutover-splits-transaction](links/staged-cutover-splits-transaction.md) | `test_branch_over_a_cut_over_link_and_a_following_one_has_whole_transactions` | Such a branch waits about 2 s, and is refused while the following link does not run |
| `unreadable_topic_blocks_linked_forks` | Partly fixed: by reading, not for a topic that has metadata, but whose offsets cannot be listed | [unreadable-topic-blocks-forks](links/unreadable-topic-blocks-forks.md) | `test_topic_that_the_source_has_dropped_refuses_no_fork_of_another`, `test_only_forked_partitions_refuse_a_fork_of_a_continuous_fork` | One Metadata request for each sample |
| `tails_cancel_automatic_split` | Partly fixed: a regression of the limit on tails; not above four times that limit | [tails-cancel-automatic-split](membership/tails-cancel-automatic-split.md) | [Expected failure](../../tests/known_bugs/tails_cancel_automatic_split.py), `started_split_finishes_with_four_times_the_tail_limit` | A started split can pause appends for about 3 s |
| `narrow_fork_refused_after_trim` | Partly fixed: it can still be refused in excluded partitions, forks of release 0.4, or a section that a pass has entered | [deleted-transaction-refuses-narrow-fork](promotion/deleted-transaction-refuses-narrow-fork.md) | `test_removal_of_finished_transactions_does_not_affect_a_narrow_fork`, `test_earlier_transaction_in_an_excluded_partition_refuses_no_promotion` | 32 bytes in a descriptor, and for each such transaction |
| `pass_invents_conflict_with_history` | Partly fixed: it can still be refused in excluded partitions, forks of release 0.4, or a section that a pass has entered | [deleted-transaction-refuses-narrow-fork](promotion/deleted-transaction-refuses-narrow-fork.md) | `test_removal_of_finished_transactions_does_not_affect_a_narrow_fork` | 32 bytes in a descriptor, and for each such transaction |
| `pass_invents_promotion_conflict` | Partly fixed: a regression since 0.4; no record is dropped, but the fork is refused | [pass-invents-conflict](promotion/pass-invents-conflict.md) | `test_pass_makes_no_certain_conflict_of_a_record_within_another_transaction`, `test_record_within_another_transaction_refuses_no_promotion_after_a_pass` | A real conflict with such a record cannot be skipped |
| Queries refused `AS MATERIALIZED`, and the name of a subquery's expression | Partly fixed: not for a name that the subquery also has in quotes | [query-refuses-valid-sqlite](reads/query-refuses-valid-sqlite.md) | [`queries.sql`](../../crates/query/tests/queries.sql), `subquery_can_use_the_name_of_its_own_unaliased_column` | A subquery's columns can be parsed twice |
| A replay node reported erased cache entries as corrupt | Partly fixed: by reading, not after a crash inside an erasure, or for a read that overlaps one | [erased-entries-look-corrupt](replay-nodes/erased-entries-look-corrupt.md) | `erased_entries_are_not_recovered_after_a_restart` | One write of each affected table |
| In a general overload, healthy nodes count as slow, and their leaders step down | Partly fixed: a healthy node still counted as slow in 1 of 3 runs, and a much slower node is not found. Neither has an expected failure | [overload-demotes-healthy-nodes](replication/overload-demotes-healthy-nodes.md) | `overload_makes_no_node_slow_whose_round_trips_are_like_those_of_other_saturated_links` | In an overload, a link must be slower than before to be found |
| After a second slow link, a handover takes 19 s | Partly fixed: not if the same node was demoted in the last 30 s | [slow-node-keeps-leading](replication/slow-node-keeps-leading.md) | `only_slow_link_displaces_a_recovered_node_at_once_unless_it_has_just_had_its_turn` | Not measured |
| `aiokafka_assignment_never_commits_after_reset` | Partly fixed: a regression since 0.4; not in a group that may have had members, which is proven unfixable | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `test_aiokafka_with_its_own_assignment_replaces_a_reset_on_a_new_connection`, `aiokafka_with_its_own_assignment_replaces_a_reset_after_the_members_have_exited` | 8 KiB in each shard |
| `former_member_undoes_reset_after_restart` | Partly fixed: not on a new connection, if the offset is deleted, missing in the backup, set by aiokafka or committed since. That is proven unfixable | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection` | A confirmed read for such a commit, and 13 bytes for a mark |
| After a restore, Java repeats records of a group that sarama has committed | Partly fixed: a regression since 0.4; not if sarama keeps its partitions across the restore. sarama itself was not run | [commit-relabels-truncated-offset](restores/commit-relabels-truncated-offset.md) | `test_new_position_with_the_epoch_of_a_restored_offset_repeats_no_record` | The remainder affects each client, not only Java |
| `commit_relabels_truncated_offset` | Partly fixed: not for the offsets that a link or a branch with `--at` copies, a topic that was recreated after the restore, or the lag; no fix of those was attempted | [commit-relabels-truncated-offset](restores/commit-relabels-truncated-offset.md) | `test_commit_of_a_lost_record_makes_the_next_consumer_skip_nothing`, `test_group_advances_from_the_end_of_a_restore`, `test_branch_copies_the_lowered_offset_after_a_restore`, `test_group_offset_of_each_kind_of_fork_is_lowered_to_its_restored_end`, `test_branch_point_has_the_lowered_offset_after_a_restore`, `test_commit_of_a_lost_record_is_lowered_in_a_recreated_topic` | After a restore or a recovery, OffsetFetch reads each shard of a partition without a later commit |
| `offset_fetch_needs_every_shard` | Partly fixed: a regression since 0.4; not if the offset must be lowered, or the shard has had no election since the event | [commit-relabels-truncated-offset](restores/commit-relabels-truncated-offset.md) | `test_restored_group_offset_is_returned_while_its_shard_has_no_leader` | A read of each replica |
| A consumer with its own assignment skips records after a restore | Partly fixed: proven unfixable for clients without leader epochs; open for a fork that the backup lacks, a topic that was recreated since the backup, and a second restore of one backup, for which an attempt failed | [consumer-keeps-offset-across-restore](restores/consumer-keeps-offset-across-restore.md) | `test_assigned_consumer_skips_no_record_after_a_restore`, `test_assigned_consumer_skips_no_record_after_a_forced_recovery`, `test_assigned_consumer_skips_no_record_of_a_topic_that_the_backup_lacks` | After a restore or a recovery, one small entry for each election, and each affected fork's descriptor is written again |
| The test of growth failed on a contended host | Partly fixed: not beside a busy disk | [growth-test-on-a-contended-host](testing/growth-test-on-a-contended-host.md) | `test_growing_restarting_and_shrinking_cause_no_client_error` | None |
| `cluster init` timed out on slow disks | Partly fixed: only in the test harness; the command still ignores `--timeout` for its first connection | [init-precedes-nodes](testing/init-precedes-nodes.md) | None | One request to each node |
| The tests of the links' fixes had not been seen to fail | Partly fixed: 38 of 62 cases fail at their bug on release 0.4; its entry has the others | [link-tests-on-release-0.4](testing/link-tests-on-release-0.4.md) | None | None |
| `kafka_python_2_hangs_after_abort` | Partly fixed: a regression since 0.4; by reasoning, only with the default `client_id`, and not after a coordinator's move | [kafka-python-2-hangs-after-abort](transactions/kafka-python-2-hangs-after-abort.md) | `test_only_kafka_python_2_gets_no_refusal_of_its_offsets_after_an_abort` | None |
| `kafka_python_2_taken_for_kafkajs` | Partly fixed: a regression since 0.4; only with the default `client_id` | [kafka-python-2-taken-for-kafkajs](transactions/kafka-python-2-taken-for-kafkajs.md) | `test_client_id_identifies_kafka_python_without_api_versions` | None |
| `kafkajs_addition_refused_by_former_coordinator` | Partly fixed: by reasoning, not if the retry takes over 2 s | [kafkajs-addition-refused-by-former-coordinator](transactions/kafkajs-addition-refused-by-former-coordinator.md) | `test_addition_that_a_former_coordinator_refuses_hides_no_record` | After a coordinator's move, more whole commits are refused, and a commit can call each node |
| A replay node's join fails kafkajs's commits on forks for 5 minutes | Partly fixed: not while another replay node does not serve, or for a join during the transaction, which have no test | [kafkajs-commit-refused-after-replay-join](transactions/kafkajs-commit-refused-after-replay-join.md) | `test_metadata_of_another_producer_fails_no_commit` | None |
| `kafkajs_commits_without_moved_partition` | Partly fixed: not in some transactions with a second send | [kafkajs-commits-without-moved-partition](transactions/kafkajs-commits-without-moved-partition.md), [kafkajs-second-send-hides-omitted-batch](transactions/kafkajs-second-send-hides-omitted-batch.md) | `test_commit_lacks_no_partition_whose_leader_has_moved` | Reads before each commit |
| `kafkajs_first_addition_lost` | Partly fixed: by reasoning, not if the lookup's node or the coordinator has lost its memory, or for a lookup right after the previous request | [kafkajs-first-addition-lost](transactions/kafkajs-first-addition-lost.md) | `test_lost_first_addition_fails_the_commit` | The first commit on a new connection calls all nodes, and a harmless retry fails its transaction; up to 3 MiB for each node |
| `kafkajs_idle_coordinator_fails_commit` | Partly fixed: only for a transaction of one partition | [kafkajs-idle-coordinator-fails-commit](transactions/kafkajs-idle-coordinator-fails-commit.md) | [Expected failure](../../tests/known_bugs/kafkajs_idle_coordinator_fails_commit.py), `test_pause_in_a_transaction_fails_no_commit_to_one_partition` | The connection of an abandoned transaction stays for an hour |
| kafkajs can commit a delayed batch of an aborted transaction, since the fix of its aborts | Partly fixed: not after an ignored failure of `send`, or a timeout; the only known fix ends the producer at each abort | [kafkajs-loses-records-after-abort](transactions/kafkajs-loses-records-after-abort.md), [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_delayed_batch_does_not_commit_after_a_retry_in_another_partition` | A harmless retry fails its transaction |
| kafkajs committed without records of an unkeyed send after a lost request | Partly fixed: not after a half-open connection, nor by reasoning after a timeout | [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_lost_request_of_a_send_without_keys_loses_no_record` | Each commit of several partitions calls all nodes, and a harmless retry fails its transaction |
| `kafkajs_keyed_retry_after_added_partitions` | Partly fixed: by reasoning, not after a retry that leaves no trace | [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_lost_request_after_added_partitions_loses_no_record` | Each commit of several partitions calls all nodes, and a harmless retry fails its transaction |
| `kafkajs_metadata_from_connect_hides_batch` | Partly fixed: by reasoning, not if the former leader leaves no trace of the retry | [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_metadata_from_the_connection_hides_no_batch_of_a_lost_node`, `test_metadata_from_before_the_first_transaction_hides_no_batch` | Each commit of several partitions calls all nodes, and a harmless retry fails its transaction |
| `kafkajs_second_send_hides_omitted_batch` | Partly fixed: by reasoning, not if a leader's move precedes InitProducerId and leaves no trace | [kafkajs-second-send-hides-omitted-batch](transactions/kafkajs-second-send-hides-omitted-batch.md), [kafkajs-retry-loses-records](transactions/kafkajs-retry-loses-records.md) | `test_second_send_hides_no_omitted_batch` | A whole transaction is refused after its coordinator's move, or a retry at a new leader |
| kafkajs committed without an addition that was lost with its coordinator | Partly fixed: by reasoning, not in a narrower race | [kafkajs-second-send-hides-omitted-batch](transactions/kafkajs-second-send-hides-omitted-batch.md) | `test_addition_that_is_lost_with_its_coordinator_hides_no_batch` | A move of the coordinator fails the transaction |
| An election failed a whole kafkajs transaction | Partly fixed: not if the client reads Metadata in it, or its coordinator moves; the proof for a crashed leader is unchecked | [kafkajs-second-send-hides-omitted-batch](transactions/kafkajs-second-send-hides-omitted-batch.md) | `test_handover_after_the_last_send_fails_no_commit`, `test_retry_at_a_new_leader_fails_no_commit` | After a move, each commit of several partitions calls all nodes |
| `split_batch_fails_commit_with_api_version` | Partly fixed: with its own `client_id`, not for a fork or a batch above 16 MiB | [split-batch-fails-commit-with-api-version](transactions/split-batch-fails-commit-with-api-version.md) | `test_kafka_python_commits_the_parts_of_an_oversized_batch`, `test_other_records_do_not_replace_an_oversized_batch` | None |
| `pinned_api_version_fails_after_abort` | Partly fixed: a regression since 0.4; only with the default `client_id` | [split-batch-fails-commit-with-api-version](transactions/split-batch-fails-commit-with-api-version.md) | `test_kafka_python_commits_the_parts_of_an_oversized_batch`, `test_unrecognized_kafka_python_reconnects_after_an_abort` | None |
| `upgraded_producer_commits_lost_transaction` | Partly fixed: by reasoning, not in the child of a pending split, or if the catalog has lost the upgrade too | [upgraded-producer-commits-lost-transaction](transactions/upgraded-producer-commits-lost-transaction.md) | `test_producer_from_release_0_4_cannot_commit_after_its_start_is_lost` | One entry for each recovered shard |
| `latest_group_rereads_recreated_topic` | Proven unfixable, after a crash, a join or a leave. It is a regression since 0.4, whose fix skipped records and was undone | [latest-group-rereads-recreated-topic](groups/latest-group-rereads-recreated-topic.md) | `first_offset_of_a_group_without_commits_ends_when_its_member_crashes` |  |
| `late_first_commit_skips_after_cutover` | Proven unfixable | [late-first-commit-skips-after-cutover](links/late-first-commit-skips-after-cutover.md) | `test_consumer_whose_first_commit_follows_the_cutover_skips_no_record` |  |
| `consumer_without_record_skips` | Proven unfixable | [consumer-without-record-skips](restores/consumer-without-record-skips.md) | `test_consumer_that_has_no_record_of_a_partition_skips_none_after_a_restore` |  |
| `child_of_rerun_skips_input` | Fixed | [child-of-rerun-skips-input](branches/child-of-rerun-skips-input.md) | `test_rerun_reads_each_partition_without_an_offset_from_its_start` | None |
| `offset_metadata_stops_branch_points` | Fixed | [metadata-stops-branch-points](branches/metadata-stops-branch-points.md) | `test_large_metadata_of_one_group_stops_no_branch_point` | Above 1 MiB of metadata, the largest groups cannot be copied from a point |
| `pass_ignores_answered_config_change` | Fixed | [pass-ignores-answered-config-change](compaction/pass-ignores-answered-config-change.md) | [`test_config_changes.py`](../../tests/compaction/test_config_changes.py) | Such a change needs the topic's shards |
| `replay_outage_expires_used_branch` | Fixed | [dead-replay-node-stops-expiry](forks/dead-replay-node-stops-expiry.md) | `no_fork_expires_while_no_replay_node_serves` | No fork expires while all replay nodes are down |
| `fork_by_old_time_refused_without_upgrade_step` | Fixed: the changelog has the step | [fork-by-time-among-removed-records](forks/fork-by-time-among-removed-records.md) | None | None |
| `fork_by_time_passes_marker_at_start` | Fixed | [fork-by-time-passes-marker](forks/fork-by-time-passes-marker.md) | `test_fork_at_a_time_before_a_retained_marker_is_refused`, `test_fork_of_a_fork_at_a_time_among_deleted_records_is_refused` | One lookup |
| `fork_loses_partitioner_with_topic` | Fixed | [fork-loses-partitioner-with-topic](forks/fork-loses-partitioner-with-topic.md) | `test_keyed_retry_in_a_fork_outlives_the_partitioner_of_its_topic` | Two more commits; new appends must name a partitioner |
| `insertion_at_start_of_compacted_topic_never_ends` | Fixed | [insertion-into-empty-compacted-fork](forks/insertion-into-empty-compacted-fork.md) | `test_fork_at_the_start_of_a_compacted_partition_takes_an_insertion` | None |
| A wide rerun could exceed the limit of copied offsets | Fixed | [trim-passes-rerun-input](forks/trim-passes-rerun-input.md) | `unread_inputs_can_exceed_the_limit_of_copied_offsets` | A larger command |
| An agent's members kept each other in the unresolved scope | Fixed | [agent-members-stay-unresolved](groups/agent-members-stay-unresolved.md) | `members_of_an_agent_leave_the_unresolved_scope_once_their_name_exists` | None |
| A commit that was sent after an election was refused as late | Fixed | [commit-refused-after-election](groups/commit-refused-after-election.md) | `commit_sent_after_the_election_is_not_refused_as_late`, which did not run without the fix | None |
| `former_member_cannot_commit_after_election` | Fixed | [former-member-cannot-commit-after-election](groups/former-member-cannot-commit-after-election.md) | `former_member_with_its_own_assignment_commits_after_a_failover` | The rule for former members applies only to aiokafka |
| `group_stalls_after_smaller_recreation` | Fixed | [group-stalls-after-smaller-recreation](groups/group-stalls-after-smaller-recreation.md) | `test_commit_in_a_partition_that_the_recreated_topic_lacks_succeeds_and_stores_nothing` | Such a commit succeeds, where Kafka refuses it. Transactions and positions under `name.reuse` still get the error |
| kafkajs read a partition of a recreated topic twice | Fixed | [kafkajs-rereads-after-its-own-rejoin](groups/kafkajs-rereads-after-its-own-rejoin.md) | `sole_member_commits_with_the_generation_before_its_rejoins`, `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets` | The coordinator accepts some commits that Kafka refuses |
| `member_removal_ends_recreated_start` | Fixed | [latest-group-rereads-recreated-topic](groups/latest-group-rereads-recreated-topic.md) | `first_offset_outlives_a_leave_and_a_removal_by_instance_id` | A group that never commits reads the topic again |
| `uncommitted_group_skips_recreated_topic` | Fixed | [latest-group-rereads-recreated-topic](groups/latest-group-rereads-recreated-topic.md) | `first_offset_outlives_a_join_and_the_end_of_a_session` | A group that never commits reads the topic again |
| `group_member_exits_after_added_partitions` | Fixed | [member-exits-after-added-partitions](groups/member-exits-after-added-partitions.md) | `test_members_continue_after_a_change_of_the_partition_count` | None |
| `offset_monitor_ends_recreated_start` | Fixed | [monitor-ends-first-offset](groups/monitor-ends-first-offset.md) | `offset_fetch_of_a_monitor_does_not_end_the_first_offset` | None |
| `replaced_member_fences_successor` | Fixed | [replaced-member-fences-successor](groups/replaced-member-fences-successor.md) | `replaced_static_member_is_fenced_after_a_failover` | A static member's ID is 41 bytes longer |
| A sole member's delayed commit undid its later one | Fixed: no release has it | [sole-member-undoes-later-commit](groups/sole-member-undoes-later-commit.md) | `test_delayed_commit_of_a_sole_member_does_not_undo_its_later_one` | 16 bytes for each member |
| `consume_json_prints_text_as_base64` | Fixed | [cli-prints-text-as-base64](interfaces/cli-prints-text-as-base64.md) | `test_json_has_all_text_as_strings` | None |
| `consume_commits_unprinted_records` | Fixed | [consume-commits-unprinted-records](interfaces/consume-commits-unprinted-records.md) | `test_signal_commits_no_unprinted_record` | None |
| `consume_ignores_pending_offsets`, `consume_accepts_offset_above_end`, `consume_misses_added_partition`, `relative_time_uses_client_clock` | Fixed | [consume-starts-at-wrong-offsets](interfaces/consume-starts-at-wrong-offsets.md) | [`test_consume_positions.py`](../../tests/operations/test_consume_positions.py) | A status request for a relative time |
| `reset_to_end_splits_transaction` | Fixed | [end-splits-transaction](interfaces/end-splits-transaction.md) | `test_reset_to_the_end_keeps_the_whole_transaction` | None |
| `group_consume_hides_deleted_backlog` | Fixed | [group-consume-misjudges-skips](interfaces/group-consume-misjudges-skips.md) | `test_group_reports_once_that_all_its_unread_records_are_deleted` | None |
| `consume --group` exited with 1 after a recreation | Fixed, as was a race in that fix, which has no deterministic test | [group-consume-misjudges-skips](interfaces/group-consume-misjudges-skips.md) | `test_group_fails_after_a_recreation_only_if_it_misses_records_of_the_new_topic` | One description for each such error |
| `group_consume_ignores_timeout_in_transaction` | Fixed | [group-until-end-waits-for-transaction](interfaces/group-until-end-waits-for-transaction.md) | `test_until_end_times_out_while_a_transaction_has_offsets` | A transaction that outlasts `--timeout` fails the command |
| `idempotency_key_accepts_other_body` | Fixed | [idempotency-key-accepts-other-body](interfaces/idempotency-key-accepts-other-body.md) | `test_key_cannot_serve_one_partition_and_several`, `test_refused_one_of_two_overlapping_bodies_appends_nothing` | One more round of commits for an append that spans shards |
| `keyed_retry_refused_after_growth` | Fixed | [retry-refused-before-lookup](interfaces/retry-refused-before-lookup.md) | [`test_append_retries.py`](../../tests/http_api/test_append_retries.py) | A topic's first partitioner counts as a change |
| `reuse_stalls_unchanged_topic` | Fixed: the rule was undone for librdkafka and Java | [pipelined-append-reaches-newer-log](late-requests/pipelined-append-reaches-newer-log.md) | `test_recreation_does_not_end_the_connection_of_a_producer_without_idempotence` | Without idempotence, their delayed appends can reach a newer log again |
| `failover_uses_offset_of_dropped_group` | Fixed | [absent-offsets](links/absent-offsets.md) | `test_failover_uses_no_offset_from_before_a_group_restarted`, `test_failover_refuses_the_offsets_of_a_group_that_the_source_has_dropped` | A failover needs `--keep-offsets` for such a group |
| `added_topic_lacks_output_of_copied_offset` | Fixed | [added-topic-lacks-output](links/added-topic-lacks-output.md) | `test_failover_refuses_offsets_whose_outputs_an_added_topic_can_lack` | Such a failover needs `--keep-offsets` |
| `branch_skips_input_of_added_topic` | Fixed | [branch-skips-input-of-added-topic](links/branch-skips-input-of-added-topic.md) | `test_branch_skips_no_input_whose_output_an_added_topic_lacks` | Such a branch is refused |
| `compacted_copy_refuses_forks` | Fixed | [compacted-copy-refuses-forks](links/compacted-copy-refuses-forks.md) | `test_holes_of_aborts_refuse_no_fork_of_a_compacted_copy` | None |
| `compacted_link_misses_truncation` | Fixed | [compacted-source-hides-recovery](links/compacted-source-hides-recovery.md) | `test_link_stops_after_a_recovery_whose_last_copied_offset_is_compacted` | A recovery that has lost nothing, or a split of a 0.4 source, can stop a partition |
| `link_misses_recovery_at_source_start` | Fixed | [compacted-source-hides-recovery](links/compacted-source-hides-recovery.md) | `reports_the_absence_of_the_last_record_if_the_source_starts_at_the_end_of_the_copy` | A recovery that has lost nothing can stop a partition |
| `continuous_branch_skips_added_output` | Fixed | [continuous-branch-skips-added-output](links/continuous-branch-skips-added-output.md) | `test_branch_skips_no_input_whose_output_an_added_topic_lacks`, `test_branch_that_races_a_first_copy_skips_no_input` | One more read of the copies' states |
| `cut_over_source_hides_transactions` | Fixed | [cut-over-source-hides-transactions](links/cut-over-source-hides-transactions.md) | `test_copy_of_a_cut_over_copy_is_forked_only_with_whole_transactions` | A description of the source after more fetches |
| `cutover_waits_days_for_old_base` | Fixed: no release has it | [cutover-hides-records-of-old-retention](links/cutover-hides-records-of-old-retention.md) | `test_cutover_does_not_wait_for_a_base_that_outlives_its_retention` | The cut-over misses deleted compacted records with old timestamps |
| `cutover_waits_for_evicted_chunk` | Fixed: no release has it | [cutover-hides-records-of-old-retention](links/cutover-hides-records-of-old-retention.md) | None | The cut-over misses records with old timestamps that the source deletes within 11 minutes |
| `cutover_skips_input_of_reset_group` | Fixed | [cutover-skips-deleted-input](links/cutover-skips-deleted-input.md) | `test_cutover_refuses_a_group_whose_input_only_the_source_still_has` | More cut-overs need `--keep-offsets` |
| `cutover_accepts_trimmed_group_offset` | Fixed | [cutover-skips-deleted-input](links/cutover-skips-deleted-input.md) | `test_cutover_refuses_a_group_whose_input_only_the_source_still_has` | An abandoned group needs `--keep-offsets` |
| No status showed that a link copied no group offsets | Fixed | [failing-offset-rounds-only-logged](links/failing-offset-rounds-only-logged.md) | `test_status_shows_why_group_offsets_are_not_copied` | One entry for each round |
| `link status` of release 0.4 could not decode an error of the group offsets | Fixed | [failing-offset-rounds-only-logged](links/failing-offset-rounds-only-logged.md) | `test_command_of_release_0_4_shows_a_status_with_an_offsets_error` | None |
| `branch_starts_at_link_placeholder` | Fixed | [failover-skips-copied-records](links/failover-skips-copied-records.md) | `test_only_a_failover_starts_a_topic_that_a_group_consumes_without_an_offset` | The group is listed without offsets |
| `failover_skips_copied_records` | Fixed | [failover-skips-copied-records](links/failover-skips-copied-records.md) | `test_failover_starts_a_group_in_each_partition_without_a_copied_offset` | A failover needs the target's group coordinators |
| `failover_skips_topic_without_offset` | Fixed | [failover-skips-copied-records](links/failover-skips-copied-records.md) | `test_only_a_failover_starts_a_topic_that_a_group_consumes_without_an_offset` | Each round describes the source's active groups |
| `failover_uses_trial_offset` | Fixed | [failover-uses-trial-offset](links/failover-uses-trial-offset.md) | `test_cutover_refuses_an_offset_that_only_the_target_has` | A group that runs on the copy needs `--keep-offsets` |
| `large_group_offsets_never_copied` | Fixed | [large-offsets-never-copied](links/large-offsets-never-copied.md) | `large_offsets_are_sent_in_several_requests_of_whole_groups`, `test_group_above_64_mib_is_copied` | One group is limited to 256 MiB |
| `link_of_continuous_fork_needs_parent` | Fixed: no release has it | [linked-continuous-fork-splits-transaction](links/linked-continuous-fork-splits-transaction.md) | `test_continuous_fork_is_linked_without_access_to_its_parent` | A fork whose parent the link's user cannot see is not checked |
| `cutover_waits_for_key_comparisons` | Fixed: no release has it | [missed-tombstones](links/missed-tombstones.md) | None | None |
| `new_copy_forks_deleted_time` | Fixed | [new-copy-forks-deleted-time](links/new-copy-forks-deleted-time.md) | `test_new_copy_refuses_a_fork_at_a_time_that_its_source_has_deleted` | None |
| `relinked_topics_block_forks` | Fixed | [relinked-topics-block-forks](links/relinked-topics-block-forks.md) | `test_copies_in_the_source_refuse_no_fork_of_its_original` | None |
| `link_follows_restored_source_silently` | Fixed | [restored-source-changes-cluster-id](links/restored-source-changes-cluster-id.md) | `test_link_stops_after_its_source_is_restored_or_replaced` | A drill has its original's Kafka cluster ID |
| A resumed link accepted later losses | Fixed | [resume-accepts-later-losses](links/resume-accepts-later-losses.md) | `test_resume_accepts_no_later_loss`, `test_resume_accepts_no_later_loss_within_a_backlog` | A copy with holes can stop again while it catches up |
| `second_process_stops_samples` | Fixed | [second-process-stops-samples](links/second-process-stops-samples.md) | `test_open_transaction_of_another_topic_refuses_no_fork_with_two_processes` | The first sample can take 2 s |
| `source_fault_invents_transactions` | Fixed | [source-fault-invents-transactions](links/source-fault-invents-transactions.md) | `test_aborted_transaction_is_copied_without_the_controller_of_the_source` | One more connection to the source |
| `stale_sample_refuses_chained_fork` | Fixed | [stale-sample-refuses-chained-fork](links/stale-sample-refuses-chained-fork.md) | `test_open_transaction_in_a_topic_of_the_source_refuses_no_fork_of_a_chained_copy` | None |
| `link_stalls_behind_unavailable_partition` | Fixed | [unavailable-shard-stalls-link](links/unavailable-shard-stalls-link.md) | `test_unavailable_shard_of_the_source_stops_only_its_own_partitions` | None |
| `recovery_records_split_twice` | Fixed | [split-freeze-stops-production](membership/split-freeze-stops-production.md) | `recovery_from_a_map_with_an_announced_split_records_the_split_once` | One copy of the map for each recovery |
| A replay node reported a repacked object as missing | Fixed | [repacked-object-reported-missing](object-store/repacked-object-reported-missing.md) | `a_replay_node_reads_a_chunk_that_was_repacked_after_it_was_listed` | None |
| `restart_loop_stalls_store_move` | Fixed | [restart-loop-stalls-store-move](object-store/restart-loop-stalls-store-move.md) | `a_move_allows_each_restart_unless_a_node_is_down_or_has_an_outdated_copy` | `--check` passes during a move |
| After an old move, `cluster status --check` ignored the store's other problems | Fixed | [restart-loop-stalls-store-move](object-store/restart-loop-stalls-store-move.md) | `a_node_with_the_url_of_a_finished_move_hides_no_lag_of_the_others` | None |
| `retention_read_reports_unavailable` | Fixed | [retention-read-reports-unavailable](object-store/retention-read-reports-unavailable.md) | `test_failed_read_of_retention_leaves_the_cluster_available` | The status omits a corrupt manifest that only retention reads |
| A split's child replaced an intact object | Fixed | [split-replaces-intact-object](object-store/split-replaces-intact-object.md) | `child_misses_no_inherited_object_before_the_map_has_its_split` | An eviction can be one pass later |
| `status_hides_unreadable_records` | Fixed | [status-hides-unreadable-records](object-store/status-hides-unreadable-records.md) | `test_status_names_the_cause_until_the_read_succeeds` | One lock for each read of the store |
| `store_copy_reported_complete` | Fixed | [sweep-hides-lost-objects](object-store/sweep-hides-lost-objects.md) | `a_truncated_object_counts_as_missing` | After a move, the status is `degraded` during a leader's first sweep |
| `failing_sweep_hides_lost_object` | Fixed | [sweep-hides-lost-objects](object-store/sweep-hides-lost-objects.md) | `failing_sweeps_are_a_problem` | None |
| `agent_delays_production_producer` | Fixed | [agent-delays-production-producer](producers/agent-delays-production-producer.md) | `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production` | Agents get at most half of a shard's producer IDs |
| `agent_exhausts_producer_ids_of_others` | Fixed | [burst-refuses-producer-ids](producers/burst-refuses-producer-ids.md) | `test_burst_of_an_agent_gets_all_its_ids` | A request beyond the limit waits for a later second |
| `sarama_keeps_refused_producer_id` | Fixed | [burst-refuses-producer-ids](producers/burst-refuses-producer-ids.md) | `test_burst_of_an_agent_gets_all_its_ids` | A request beyond the limit waits for a later second |
| `rebuilt_replica_needs_controller` | Fixed | [rebuilt-replica-needs-controller](producers/rebuilt-replica-needs-controller.md) | `test_replica_that_was_rebuilt_without_the_controller_counts_for_appends`, which is [looser in time](testing/init-precedes-nodes.md#verdict-on-a-replaced-script) than the script | One more round trip in each enforcement |
| A forced recovery repeated the producer IDs of a burst | Fixed | [recovery-repeats-producer-id](producers/recovery-repeats-producer-id.md) | [`test_recovered_producer_ids.py`](../../tests/operations/test_recovered_producer_ids.py) | A shard starts at most 1,152 producers a second |
| A promotion took records above its limits to finish a transaction | Fixed | [completion-exceeds-record-limits](promotion/completion-exceeds-record-limits.md) | `earlier_request_takes_no_record_to_finish_a_transaction` | Fewer requests finish a partly promoted transaction |
| `concurrent_promotions_split_transaction` | Fixed | [concurrent-promotions-split-transaction](promotion/concurrent-promotions-split-transaction.md) | `concurrent_promotions_split_no_transaction` | One more query of the catalog for each promotion |
| `trimmed_transaction_hides_conflict`, `parent_history_hides_conflict` | Fixed | [deleted-transaction-refuses-narrow-fork](promotion/deleted-transaction-refuses-narrow-fork.md) | `test_continuous_fork_has_not_seen_records_behind_a_deleted_open_transaction`, `test_continuous_fork_has_not_seen_records_behind_a_transaction_before_its_parents_history`, [`test_unknown_transactions.py`](../../tests/forks/test_unknown_transactions.py) | A promotion is refused if its open transactions are unknown |
| `pass_hides_conflict_with_history` | Fixed | [deleted-transaction-refuses-narrow-fork](promotion/deleted-transaction-refuses-narrow-fork.md) | `test_narrow_fork_conflicts_with_an_open_transaction_after_a_pass`, [`test_unknown_transactions.py`](../../tests/forks/test_unknown_transactions.py) | A promotion is refused if its open transactions are unknown |
| `pass_blocks_promotion_with_history`, `dropped_ancestor_blocks_promotion` | Fixed | [deleted-transaction-refuses-narrow-fork](promotion/deleted-transaction-refuses-narrow-fork.md) | `test_removal_of_finished_transactions_does_not_affect_a_narrow_fork` | 32 bytes in a descriptor, and for each such transaction |
| `dry_run_keeps_aborted_conflict` | Fixed | [false-conflicts-beside-transactions](promotion/false-conflicts-beside-transactions.md) | `test_conflict_of_a_dry_run_ends_with_its_abort` | The cut range is read twice |
| `pass_turns_seen_record_into_conflict` | Fixed | [false-conflicts-beside-transactions](promotion/false-conflicts-beside-transactions.md) | `test_inherited_record_behind_a_cut_is_no_conflict_after_a_pass` | The cut range is read twice |
| `earlier_transaction_counts_as_cut` | Fixed | [false-conflicts-beside-transactions](promotion/false-conflicts-beside-transactions.md) | `test_earlier_transaction_of_a_cut_producer_is_no_conflict_in_an_edited_parent` | The cut range is read twice |
| `repeated_promotion_hides_overwritten_conflict` | Fixed | [finished-transactions-overwrite-conflicts](promotion/finished-transactions-overwrite-conflicts.md), [resumed-promotion-counts-earlier-transaction](promotion/resumed-promotion-counts-earlier-transaction.md) | `each_repetition_reports_the_conflict_that_a_transaction_has_followed` | The repeated report lacks the keys |
| A conflict went unreported after a promotion's coordinator died, or the parent gained partitions | Fixed | [killed-promotion-hides-conflict](promotion/killed-promotion-hides-conflict.md) | `overwrite_of_a_killed_coordinator_is_reported_although_the_fork_has_later_records`, `conflict_in_a_partition_that_is_added_during_a_split_is_reported` | One more catalog entry for such a promotion |
| A dry run did not say that a request would finish a split transaction | Fixed | [killed-promotion-hides-conflict](promotion/killed-promotion-hides-conflict.md) | `dry_run_tells_that_a_request_finishes_a_split_transaction` | None |
| `refused_promotion_stores_false_conflict` | Fixed | [refused-promotion-stores-false-conflict](promotion/refused-promotion-stores-false-conflict.md) | `refused_concurrent_request_is_no_conflict` | None |
| `repeated_promotion_leaves_split_transaction` | Fixed | [repeated-promotion-leaves-split-transaction](promotion/repeated-promotion-leaves-split-transaction.md) | `request_with_a_count_finishes_a_transaction_and_takes_no_later_record`, `delayed_request_with_a_count_finishes_no_transaction_of_a_later_one` | After an interrupted promotion with limits and a later record, a request with a count is `incomplete` |
| `resumed_promotion_counts_earlier_transaction` | Fixed | [resumed-promotion-counts-earlier-transaction](promotion/resumed-promotion-counts-earlier-transaction.md) | `resumed_promotion_overwrites_nothing_for_the_transaction_of_an_earlier_one` | One more query of the catalog for each promotion |
| `promotion_overwrites_without_split_transaction` | Fixed | [resumed-promotion-counts-earlier-transaction](promotion/resumed-promotion-counts-earlier-transaction.md) | `resumed_promotion_overwrites_nothing_for_the_transaction_of_an_earlier_one` | One more query of the catalog for each promotion |
| `retried_promotion_splits_transaction` | Fixed | [resumed-promotion-counts-earlier-transaction](promotion/resumed-promotion-counts-earlier-transaction.md) | `concurrent_promotions_split_no_transaction` | One more query of the catalog for each promotion |
| `resumed_promotion_stays_split_after_append` | Fixed | [resumed-promotion-stays-split-after-append](promotion/resumed-promotion-stays-split-after-append.md) | `repetition_finishes_a_transaction_although_the_fork_has_later_records` | One more query of the catalog for each promotion |
| `skipped_key_promoted_in_other_partition` | Fixed | [skipped-key-promoted-in-other-partition](promotion/skipped-key-promoted-in-other-partition.md) | `test_skip_conflicts_promotes_no_skipped_key_in_another_partition` | Above 1,000 conflicts, or with a key above 252 bytes, a resolved conflict can be refused |
| `callback_flush_recurses` | Fixed | [callback-flush-recurses](python/callback-flush-recurses.md) | `test_callbacks_that_flush_store_their_records` | The package overrides a private method of `Future` |
| `block_skips_due_callbacks` | Fixed: no release has it | [callback-flush-recurses](python/callback-flush-recurses.md) | `test_block_awaits_the_due_callbacks_after_one_has_flushed` | Not measured |
| `flush_runs_callbacks_of_done_futures` | Fixed: no release has it | [callback-flush-recurses](python/callback-flush-recurses.md) | `test_future_gets_its_result_after_the_callbacks_of_earlier_ones` | Not measured |
| `python_0_4_diff_fails` | Fixed | [package-0-4-diff-fails](python/package-0-4-diff-fails.md) | `test_counts_of_offsets_have_their_name_and_that_of_release_0_4` | Each count is sent twice |
| `python_branch_exit_abandons_fork_handle` | Fixed | [python-drop-selects-wrong-queues](python/python-drop-selects-wrong-queues.md) | `test_end_of_a_branch_leaves_no_record_in_the_queues_of_its_owner` | None |
| A refused `drop()` of a topic failed its queued records | Fixed | [python-drop-selects-wrong-queues](python/python-drop-selects-wrong-queues.md) | `test_refused_drop_of_a_topic_keeps_its_queued_records` | None |
| `python_exit_in_block_hides_lost_record` | Fixed | [python-exception-in-block-hides-failure](python/python-exception-in-block-hides-failure.md) | `test_exception_in_a_block_defers_only_the_failures_that_were_not_received` | The exit status is 120 |
| `python_recursive_drop_fails_exit` | Fixed | [python-recursive-drop-fails-exit](python/python-recursive-drop-fails-exit.md) | `test_recursive_drop_discards_the_records_of_descendants` | Two requests for each log with queued records |
| A refused `Fork.drop()` hid the records that it had discarded | Fixed | [python-refused-drop-hides-records](python/python-refused-drop-hides-records.md) | `test_refused_drop_keeps_the_failures_of_its_fork` | None |
| `python_replay_hides_recreation` | Fixed | [python-replay-hides-recreation](python/python-replay-hides-recreation.md) | `test_replay_does_not_end_at_the_end_of_a_recreated_topic` | One request |
| `python_append_ignores_proxy_error` | Fixed | [python-takes-proxy-error-for-success](python/python-takes-proxy-error-for-success.md) | `test_response_of_a_proxy_is_no_success` | None |
| `python_search_misses_enum_key` | Fixed: no release has it | [python-unpacks-arguments](python/python-unpacks-arguments.md) | `test_search_takes_the_text_of_an_enum_key` | None |
| Python unpacked an argument as a sequence | Fixed | [python-unpacks-arguments](python/python-unpacks-arguments.md) | `test_search_takes_any_bytes_like_key_as_one_value`, `test_argument_of_another_shape_is_refused_instead_of_unpacked` | A collection is refused, also with one element |
| `pool_loses_records_after_thread_append` | Fixed | [terminated-pool-worker](python/terminated-pool-worker.md) | `test_pool_delivers_or_reports_the_records_of_its_tasks` | In a daemonic process, a round trip for each record outside a `with` block |
| `pool_terminate_hangs_after_append` | Fixed: the handler was reverted | [terminated-pool-worker](python/terminated-pool-worker.md) | `test_pool_terminates_a_worker_that_holds_the_interpreter_lock` | None |
| `pool_worker_dies_with_its_forked_child` | Fixed: the handler was reverted | [terminated-pool-worker](python/terminated-pool-worker.md) | None: the handler is gone | None |
| `daemonic_callback_append_recurses` | Fixed | [terminated-pool-worker](python/terminated-pool-worker.md) | `test_pool_delivers_the_records_of_callbacks` | None |
| `stream_misses_pass_during_first_page` | Fixed | [bounded-stream-misses-compacted-key](reads/bounded-stream-misses-compacted-key.md) | `test_stream_fails_if_a_pass_ends_during_its_first_page` | One more empty read before a stream with `end_offset` |
| `bounded_stream_misses_compacted_key` | Fixed | [bounded-stream-misses-compacted-key](reads/bounded-stream-misses-compacted-key.md) | `test_stream_fails_if_compaction_passes_its_requested_end` | One more empty read |
| `stream_below_horizon_loses_key` | Fixed | [bounded-stream-misses-compacted-key](reads/bounded-stream-misses-compacted-key.md) | `test_stream_fails_if_compaction_passes_its_requested_end` | Such a stream fails at each pass during it |
| `content_diff_ignores_cut_transaction` | Fixed | [content-diff-ignores-cut-transaction](reads/content-diff-ignores-cut-transaction.md) | `test_compares_a_transaction_that_the_fork_point_cuts`, `test_compares_the_records_of_a_cut_transaction_below_a_history_limit` | The diff reads the transaction's offsets. It is refused if they are deleted, and for some forks of release 0.4 |
| `diff_after_promotion_invents_records` | Fixed | [diff-after-promotion-invents-records](reads/diff-after-promotion-invents-records.md) | `test_continuous_fork_equals_its_busy_parent_after_a_promotion` | 8 bytes in each prefix |
| `distant_negative_offset_ignores_end` | Fixed | [distant-offset-ignores-end](reads/distant-offset-ignores-end.md) | `test_distant_negative_offset_counts_from_end_offset` | None |
| A Java consumer stalled after its fetch session switched from names to IDs | Fixed | [fetch-session-mixes-names-and-ids](reads/fetch-session-mixes-names-and-ids.md) | `test_switch_between_topic_names_and_ids_requires_a_full_fetch` | One full fetch and one metadata request for each switch |
| `query_join_of_subqueries_times_out` | Fixed | [join-of-subqueries-lacks-index](reads/join-of-subqueries-lacks-index.md) | `joins_on_moved_expressions_have_an_index` | A join can copy its rows |
| Subqueries with `NATURAL` or `json_type` exceeded the memory limit | Fixed | [join-of-subqueries-lacks-index](reads/join-of-subqueries-lacks-index.md) | `natural_join_of_named_aggregates_is_split`, `subquery_with_json_type_keeps_no_valid_document` | None |
| A query of `pragma_table_info` with invalid UTF-8 ended a node | Fixed | [query-aborts-nodes](reads/query-aborts-nodes.md) | `test_queries_that_ended_nodes_get_a_result_or_an_error` | None |
| Sums of both infinities, and aliases named `true`, differed from SQLite | Fixed | [query-sums-and-boolean-aliases](reads/query-sums-and-boolean-aliases.md) | `sums_of_both_infinities_equal_sqlite`, `boolean_aliases_equal_sqlite` | A count beside each partial sum |
| `query_takes_alias_oid_for_rowid` | Fixed | [query-takes-oid-for-row-id](reads/query-takes-oid-for-row-id.md) | `oid_is_an_alias_and_no_row_id` | None |
| `search_cursor_refused_during_upgrade` | Fixed | [search-cursor-refused-during-upgrade](reads/search-cursor-refused-during-upgrade.md) | `release_0_4_reads_a_cursor_with_transactions` | None |
| `linked_search_misses_key` | Fixed | [search-trusts-partitioner](reads/search-trusts-partitioner.md) | `test_search_with_partitioner_finds_records_from_before_the_source_grew` | Such a search reads all partitions |
| `search_ignores_partitioner_config` | Fixed | [search-trusts-partitioner](reads/search-trusts-partitioner.md) | `test_search_with_partitioner_finds_records_that_another_has_placed` | Such a search reads all partitions |
| `replay_node_shows_reopened_split_empty` | Fixed | [reopened-split-looks-empty](replay-nodes/reopened-split-looks-empty.md) | `a_shard_that_awaits_its_import_refuses_a_sync` | Not measured |
| `slow_follower_and_burst` | Fixed: the pacing was undone | [follower-lags-on-saturated-links](replication/follower-lags-on-saturated-links.md) | `shard_with_one_slow_follower_recovers_from_a_burst` | A failover on saturated links again waits for a lagging follower |
| One slow rack throttled the healthy racks | Fixed: the pacing was undone | [follower-lags-on-saturated-links](replication/follower-lags-on-saturated-links.md) | `one_slow_rack_delays_no_commit_of_the_other_racks` | A failover on saturated links again waits for a lagging follower |
| `slow_follower_stops_commits` | Fixed | [follower-lags-on-saturated-links](replication/follower-lags-on-saturated-links.md) | `one_slow_follower_delays_no_commit_after_the_round_trip_has_risen` | A failover waits for such a follower |
| `slow_inbound_link_keeps_leadership` | Fixed | [slow-node-keeps-leading](replication/slow-node-keeps-leading.md) | `node_whose_inbound_link_is_too_slow_stops_leading` | Responses are sent twice while a window is full |
| A flush counted twice, and production was refused | Fixed | [flush-counted-twice](resources/flush-counted-twice.md) | `stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows` | A sum for each segment |
| One message of many entries took a follower's reserve | Fixed | [message-passes-disk-credit](resources/message-passes-disk-credit.md) | `follower_that_an_outage_of_the_store_has_filled_evicts_after_it` | Not measured |
| `lagging_partition_evades_unsent_bound` | Fixed | [partly-reserved-response-not-counted](resources/partly-reserved-response-not-counted.md) | `test_response_with_a_batch_from_a_segment_counts_as_unsent` | Such responses also shrink other consumers' while they are unsent |
| `first_size_limit_refused` | Fixed | [pins-block-production](resources/pins-block-production.md) | `lower_retention_is_accepted_although_it_fits_only_without_a_fork` | None |
| `refusals_name_hidden_forks` | Fixed | [pins-block-production](resources/pins-block-production.md) | `error_names_no_fork_that_its_principal_cannot_see` | An append's refusal names forks only to a principal that can see all |
| `fork_ignores_empty_topic_retention` | Fixed | [pins-block-production](resources/pins-block-production.md) | `fork_leaves_space_for_the_retention_of_partitions_without_records` | An empty topic's `retention.bytes` takes the forks' headroom |
| `slow_follower_exceeds_leader_memory` | Fixed: no release has it | [slow-follower-keeps-evicted-entries](resources/slow-follower-keeps-evicted-entries.md) | `appends_for_a_slow_follower_are_discarded_when_the_log_evicts_their_entries` | Such a follower needs a snapshot |
| `split_stops_continuous_forks` | Fixed | [split-stops-continuous-forks](resources/split-stops-continuous-forks.md) | `copies_of_a_split_stop_no_continuous_fork` | New forks are still refused during the copies |
| A compaction's pending base stopped continuous forks | Fixed | [split-stops-continuous-forks](resources/split-stops-continuous-forks.md) | `a_pending_base_stops_no_continuous_fork` | Not measured |
| `slow_link_never_gets_records` | Fixed | [unread-responses-memory](resources/unread-responses-memory.md) | `test_slow_readers_get_their_responses_within_the_memory_bound` | Fetch responses shrink while slow consumers hold unsent ones |
| `slow_readers_exceed_memory` | Fixed | [unread-responses-memory](resources/unread-responses-memory.md) | `test_slow_readers_get_their_responses_within_the_memory_bound` | Fetch responses shrink while slow consumers hold unsent ones |
| `wide_pollers_slow_consumers` | Fixed | [wide-pollers-slow-consumers](resources/wide-pollers-slow-consumers.md) | `test_consumer_with_records_takes_no_turns_with_idle_fetches` | Sessions can take 30% of the memory limit instead of 25% |
| `former_member_after_faults --upgrade` | Fixed | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `member_that_left_before_an_upgrade_does_not_undo_a_reset` | In an upgraded cluster, every group counts as one that has had members |
| `former_member_cannot_commit` | Fixed | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `member_that_has_left_commits_after_a_change_of_other_offsets` | None |
| `old_epoch_rewinds_recreated_topic` | Fixed: no release has it | [commit-relabels-truncated-offset](restores/commit-relabels-truncated-offset.md) | `test_commit_with_the_epoch_of_a_topic_dropped_after_the_restore_is_kept` | The commit of a lost position is not lowered in such a topic |
| `drill_of_older_backup_exits` | Fixed | [drill-takes-sibling-for-successor](restores/drill-takes-sibling-for-successor.md) | `test_drill_of_a_backup_from_before_a_restore_runs_beside_its_original` | A node with only outdated addresses can miss a later restore |
| `frozen_parent_blocks_recovery`, `status_hides_frozen_parent` | Fixed | [frozen-parent-blocks-recovery](restores/frozen-parent-blocks-recovery.md) | `status_and_recovery_handle_a_frozen_parent_whose_child_has_lost_its_majority` | One request in the status for each such split |
| `lost_transaction_start_commits` | Fixed | [lost-transaction-start-commits](restores/lost-transaction-start-commits.md) | `test_transaction_whose_start_is_lost_cannot_commit`, `only_a_forced_recovery_prevents_later_commits_of_an_epoch` | Each running producer of a recovered coordinator fails its first transaction |
| `drill_on_bucket_copy_stops_original_node` | Fixed | [old-cluster-acknowledges-after-claim](restores/old-cluster-acknowledges-after-claim.md) | `test_move_to_the_prefix_of_a_drill_stops_no_node` | None |
| `cancelled_move_hides_successor` | Fixed | [old-cluster-acknowledges-after-claim](restores/old-cluster-acknowledges-after-claim.md) | `a_cancelled_move_does_not_hide_a_successor` | None |
| `old_node_acknowledges_forwarded_append` | Fixed | [old-node-acknowledges-forwarded-append](restores/old-node-acknowledges-forwarded-append.md) | `resumed_leader_acknowledges_no_write_before_it_has_tried_to_read_the_owner` | While the store hangs, more writes wait 2 s after a start or a pause |
| `open_transaction_commits_after_recovery` | Fixed | [open-transaction-commits-after-recovery](restores/open-transaction-commits-after-recovery.md) | `test_transaction_with_a_recovered_participant_can_only_be_aborted`, `open_transaction_that_a_split_has_moved_cannot_commit_after_a_forced_recovery`, `open_transaction_of_a_forced_recovery_cannot_commit_after_a_split` | A recovery needs a leader in each intact shard |
| A commit that waits for a forced recovery succeeds without a lost record | Fixed: it is fenced, with an unknown outcome. The [audit's row](#audit-wrong-answers) has the part that stays committed | [pending-commit-succeeds-after-recovery](restores/pending-commit-succeeds-after-recovery.md) | `test_commit_that_waits_for_a_recovery_succeeds_only_with_all_records`, `repeated_commit_is_fenced_after_a_forced_recovery`, which did not run without the fix | It is fenced also if nothing was lost; one leased read for each commit |
| kafkajs got `NOT_COORDINATOR` for a stored commit | Fixed: no release has it | [pending-commit-succeeds-after-recovery](restores/pending-commit-succeeds-after-recovery.md) | None: it is a race | A read from the coordinator's successor |
| `recovery_freezes_split_parent` | Fixed | [recovery-freezes-split-parent](restores/recovery-freezes-split-parent.md) | `one_recovery_finishes_a_split_whose_child_has_no_surviving_replica_yet` | Not measured |
| `second_event_rewinds_fork_group` | Fixed: no release has it | [recovery-leaves-fork-epoch-behind](restores/recovery-leaves-fork-epoch-behind.md) | `test_restore_keeps_a_fork_offset_from_after_a_recovery` | A recovery also rewrites the descriptors of forks with an earlier truncation |
| `recovery_skips_records_of_lost_topic` | Fixed | [recovery-loses-topic-unnoticed](restores/recovery-loses-topic-unnoticed.md) | `test_consumer_skips_no_record_of_a_topic_that_the_survivor_lacks` | None |
| `restore_counts_recovering_node` | Fixed | [restore-counts-recovering-node](restores/restore-counts-recovering-node.md) | `replica_that_is_catching_up_does_not_count_towards_a_majority`, `test_plan_without_a_node_reads_the_archives_of_release_0_4` | Such a backup needs `--accept-data-loss`, and release 0.4 cannot read its manifest. `--without-nodes` reads the archives of release 0.4 |
| `anonymous_fork_ignores_owner_grant` | Fixed | [anonymous-forks-outlive-open-access](security/anonymous-forks-outlive-open-access.md) | [`test_anonymous_forks.py`](../../tests/security/test_anonymous_forks.py) | A reader without the grant scans the fork's prefix table |
| `anonymous_branch_follows_secured_topic` | Fixed | [anonymous-forks-outlive-open-access](security/anonymous-forks-outlive-open-access.md) | [`test_anonymous_forks.py`](../../tests/security/test_anonymous_forks.py) | Such a branch needs a new credential |
| `drained_node_keeps_dropped_records` | Fixed | [drained-node-keeps-dropped-records](security/drained-node-keeps-dropped-records.md) | `drained_node_resumes_its_erasure_after_a_power_loss` | A host without replicas erases its WAL once after each start |
| `manifest_keeps_dropped_partitions` | Fixed | [manifest-keeps-dropped-partitions](security/manifest-keeps-dropped-partitions.md) | `a_dropped_partition_leaves_the_objects_of_a_pinned_manifest`, `a_dropped_topic_keeps_only_the_pinned_chunks_of_a_manifest` | The pinned history of a dropped topic is copied |
| `recovery_keeps_branch_connection` | Fixed | [recovery-keeps-branch-connection](security/recovery-keeps-branch-connection.md) | `test_recovery_closes_the_connections_of_a_branch` | None |
| `security_files_lost_after_power_loss` | Fixed | [security-init-syncs-no-directory](security/security-init-syncs-no-directory.md) | [`test_durable_files.py`](../../tests/security/test_durable_files.py) | A few syncs |
| The derived checker reported two effects of a compaction pass as violations | Fixed | [checker-ignores-compaction-passes](testing/checker-ignores-compaction-passes.md) | `test_conflict_is_optional_once_the_own_promotion_has_overwritten_it` | None |
| The simulator's check of leases ignored the bound on a silent node | Fixed | [checker-ignores-silence-bound](testing/checker-ignores-silence-bound.md) | None: seeds 1300665 and 1300756 | None |
| A new cluster's first leader handed over during a test | Fixed | [first-leader-hands-over](testing/first-leader-hands-over.md) | None | One `cluster status` for each new cluster |
| A test waited for a compaction pass that was not due | Fixed | [forks-hold-four-bases](testing/forks-hold-four-bases.md) | `test_store_and_replay_node_serve_each_base` | None |
| A client of an earlier test reached a later cluster | Fixed | [leaked-client-reaches-later-cluster](testing/leaked-client-reaches-later-cluster.md) | None: `test_committed_reads.py` on one block of ports | A garbage collection before each test |
| The simulator's workload left a topic behind | Fixed | [workload-leaves-a-topic](testing/workload-leaves-a-topic.md) | None: seed 714192 | None |
| A service's transaction listings exceeded the memory limit | Fixed | [agent-transactions-bypass-admission](transactions/agent-transactions-bypass-admission.md) | `test_concurrent_listings_stay_within_the_memory_limit` | They run one at a time |
| `aiokafka_refused_after_idle_abort` | Fixed | [aiokafka-commits-without-batch-of-cut-off-leader](transactions/aiokafka-commits-without-batch-of-cut-off-leader.md) | `test_aiokafka_commits_long_after_an_abort_with_a_gap` | One call to each node for such a commit |
| `aiokafka_commits_without_batch_of_cut_off_leader` | Fixed | [aiokafka-commits-without-batch-of-cut-off-leader](transactions/aiokafka-commits-without-batch-of-cut-off-leader.md) | `test_old_transaction_commits_unless_its_client_was_told_of_no_leader` | Any node's failure fails a transaction that is older than `request_timeout_ms` |
| `aiokafka_commits_without_expired_batch` | Fixed | [aiokafka-commits-without-expired-batch](transactions/aiokafka-commits-without-expired-batch.md) | `test_aiokafka_does_not_commit_without_an_expired_batch`, `test_old_transaction_commits_unless_its_client_was_told_of_no_leader` | Reads before each commit |
| `aiokafka_consumer_stalls_beside_leaderless_partition` | Fixed | [aiokafka-commits-without-expired-batch](transactions/aiokafka-commits-without-expired-batch.md) | `test_aiokafka_is_told_that_a_partition_has_no_leader` | aiokafka's commits are checked instead |
| `aiokafka_sends_to_leaderless_partition` | Fixed | [aiokafka-commits-without-expired-batch](transactions/aiokafka-commits-without-expired-batch.md) | `test_aiokafka_is_told_that_a_partition_has_no_leader` | aiokafka's commits are checked instead |
| `corrupt_batch_is_missing_from_commit` | Fixed | [commit-lacks-corrupt-batch](transactions/commit-lacks-corrupt-batch.md) | `test_batch_that_is_damaged_in_transit_is_repeated` | A batch that is always corrupt is retried |
| `returned_coordinator_refuses_commit` | Fixed: no release has it | [kafkajs-first-addition-lost](transactions/kafkajs-first-addition-lost.md) | `test_transactions_of_another_coordinator_fail_no_commit`, which [waits 2.5 s](transactions/kafkajs-addition-refused-by-former-coordinator.md) before each transaction | None |
| `branch_lookups_refuse_commit` | Fixed: no release has it | [kafkajs-first-addition-lost](transactions/kafkajs-first-addition-lost.md) | `test_lookups_of_another_branch_refuse_no_commit_on_a_new_connection` | None |
| After an abort, a reconnection made kafkajs commit keyed records twice | Fixed | [kafkajs-loses-records-after-abort](transactions/kafkajs-loses-records-after-abort.md) | `test_reconnection_within_a_transaction_after_an_abort_loses_no_record` | After an abort, a reconnection fails a transaction in a topic with several partitions |
| `kafkajs_second_addition_lost` | Fixed | [kafkajs-second-addition-lost](transactions/kafkajs-second-addition-lost.md) | `test_lost_addition_hides_no_record_of_a_transaction_with_one_participant` | After a reconnection to the coordinator, a commit to one partition can be refused, as in release 0.4 |
| `kafkajs_stops_after_abort_and_lost_response` | Fixed | [kafkajs-stops-after-lost-response](transactions/kafkajs-stops-after-lost-response.md) | `test_lost_response_after_an_abort_fails_no_transaction` | None |
| `recovery_repeats_transaction_epoch` | Fixed | [recovery-repeats-epoch](transactions/recovery-repeats-epoch.md) | `first_epoch_after_a_forced_recovery_takes_a_new_producer_id` | Not measured |

### Other reports

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| `consume --from end` started inside an open transaction | Fixed | [end-splits-transaction](interfaces/end-splits-transaction.md) | `test_consume_prints_the_whole_transaction` | None |
| The console showed 12 wrong or stale states | Fixed | [console-misreports](interfaces/console-misreports.md) | [`test_console.py`](../../tests/http_api/test_console.py), `test_tails_count_before_they_are_sealed` | Each measurement of the disk visits the written logs |
| Diffs and descriptions of forks count offsets as records | Fixed: the fields have new names, and the old ones are deprecated | [descriptions-count-offsets](interfaces/descriptions-count-offsets.md) | `test_counts_of_offsets_have_their_name_and_that_of_release_0_4` | The texts of `fork diff` and `fork describe` change |
| A flood of large batches passed the memory limit | Fixed | [unflushed-large-entries](resources/unflushed-large-entries.md) | `test_flood_of_large_batches` | A large append waits for a flush earlier |
| A producer that sends nothing stays on a paused replay node | Open: its attempted fix failed | [full-producer-stays-on-paused-node](replay-nodes/full-producer-stays-on-paused-node.md) | `test_waiting_producer_leaves_a_paused_replay_node` |  |
| A test's seventh node used another worker's ports | Fixed | [seven-nodes-share-ports](testing/seven-nodes-share-ports.md) | `test_paused_link_stops_after_a_forced_recovery_of_its_source` | None |
| In simulator seeds 910095, 700022 and 713466, a move did not end within 120 s | Fixed | [short-lived-topics-move-replicas](membership/short-lived-topics-move-replicas.md), [small-segments-wait-for-syncs](membership/small-segments-wait-for-syncs.md) | `short_lived_topics_move_no_replica`, `small_segments_are_copied_and_deleted_concurrently_on_slow_disks` | A new topic can be balanced up to `load_window_ms` later; more concurrent syncs |
| In simulator seed 1600176, two moves did not end within 120 s | Open: not traced | [moves-stall-after-snapshots](membership/moves-stall-after-snapshots.md) | None | None |
| Agents that reuse names through shared admin clients are refused | Proven unfixable | [active-admin-refused-after-reuse](reused-names/active-admin-refused-after-reuse.md), [strict-rules-refuse-admin-clients](late-requests/strict-rules-refuse-admin-clients.md) | [`active_admin_refused_after_reuse`](../../tests/known_bugs/active_admin_refused_after_reuse.py) |  |
| The manual contradicted itself, its help texts or its defaults in 43 places | Partly fixed: its entry has the state of each | [manual-contradictions](testing/manual-contradictions.md) | None | None |
| A trim during its creation made a rerun skip input | Fixed | [trim-passes-rerun-input](forks/trim-passes-rerun-input.md) | `rerun_has_its_input_without_a_copied_offset_or_is_refused` | One offset for each partition in the command |
| `consume --until-end` succeeded after a recreation | Fixed | [consume-ends-on-recreated-topic](interfaces/consume-ends-on-recreated-topic.md) | `test_recreation_before_the_first_fetch_fails_the_command` | None |
| A terminated pool's worker loses its queued records | Fixed | [terminated-pool-worker](python/terminated-pool-worker.md) | `test_pool_delivers_or_reports_the_records_of_its_tasks` | In a daemonic process, a round trip for each record outside a `with` block |
| Python exited with 0 if only the standard library had read a lost record's error | Fixed | [python-forwarded-error-hides-failure](python/python-forwarded-error-hides-failure.md) | `test_unseen_failure_sets_the_exit_status` | An error that asyncio only returns gives the status 120 |
| A read of a chunk from a peer had 5 s | Partly fixed: not behind many short responses | [chunk-read-times-out-on-slow-link](replication/chunk-read-times-out-on-slow-link.md) | `a_chunk_may_outlast_the_call_timeout` | None |
| A pause was reported as stalled I/O | Fixed | [pause-counts-as-stalled-io](replication/pause-counts-as-stalled-io.md) | `only_a_slow_operation_is_a_stall` | None |
| A demoted node got a shard back | Fixed | [slow-node-keeps-leading](replication/slow-node-keeps-leading.md) | `node_whose_link_is_too_slow_for_its_load_stops_leading` | None |

### Audit: losses

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| kafkajs stores a retry twice if sends overlap or span partitions | Proven unfixable | [kafkajs-resequenced-retry](producers/kafkajs-resequenced-retry.md) | [`kafkajs_stores_retry_twice`](../../tests/known_bugs/kafkajs_stores_retry_twice.py) |  |
| So does one awaited record without a key or partition | Proven unfixable | [indistinguishable-producers](transactions/indistinguishable-producers.md) | [`kafkajs_unkeyed_retry_stored_twice`](../../tests/known_bugs/kafkajs_unkeyed_retry_stored_twice.py) |  |
| A delayed deletion of a group erases a later commit | Partly fixed: for Java, franz-go, and the deletions of sarama from 1.47; proven unfixable for librdkafka, kafka-python and kafkajs; open for earlier sarama, and for its resets, where an attempt failed | [strict-rules-refuse-admin-clients](late-requests/strict-rules-refuse-admin-clients.md) | `test_deletion_by_java_is_refused_once_after_a_later_commit`, [`late_deletion_erases_commit`](../../tests/known_bugs/late_deletion_erases_commit.py), `test_deletion_by_franz_go_is_refused_once_after_a_later_commit`, `test_go_client_gets_only_the_refusals_that_it_retries`, `test_reset_by_a_go_client_is_refused_after_a_later_commit_of_a_member` | One more attempt of such a deletion. An OffsetDelete of franz-go before 1.22.5 loses its connection |
| A delayed pipelined request counts as recent | Partly fixed: for the appends of aiokafka, and of idempotent producers other than kafkajs and sarama 1.22; proven unfixable with `acks=0` | [pipelined-append-reaches-newer-log](late-requests/pipelined-append-reaches-newer-log.md), [strict-rules-refuse-admin-clients](late-requests/strict-rules-refuse-admin-clients.md) | `test_only_the_retry_of_a_refused_batch_reaches_the_newer_log`, [`test_pipelined_appends.py`](../../tests/consistency/test_pipelined_appends.py) | One retriable error on each older connection after a reuse; without idempotence, aiokafka's connection ends |
| A node votes on a rolled-back block snapshot | Proven unfixable | [disk-rollback](restores/disk-rollback.md) | [`disk_rollback_loses_records`](../../tests/known_bugs/disk_rollback_loses_records.py) |  |
| A snapshot from before the cluster grew leads alone | Proven unfixable | [restored-first-node-leads-alone](restores/restored-first-node-leads-alone.md) | [`restored_first_node_leads_alone`](../../tests/known_bugs/restored_first_node_leads_alone.py) |  |
| Snapshots of all nodes repeat IDs, and suspend the original's uploads | Proven unfixable | [restore-reuses-log-ids](restores/restore-reuses-log-ids.md) | [`volume_restore_reuses_ids`](../../tests/known_bugs/volume_restore_reuses_ids.py), [`snapshot_suspends_original`](../../tests/known_bugs/snapshot_suspends_original.py) |  |
| Old nodes acknowledge records after a restore | Partly fixed: for all but a node that cannot read the store in time, for which it is proven unfixable | [old-cluster-acknowledges-after-claim](restores/old-cluster-acknowledges-after-claim.md) | `old_nodes_stop_before_a_claim_is_complete_and_start_again_only_on_another_prefix`, `old_node_that_was_paused_or_stopped_during_a_claim_acknowledges_nothing` | `claim-objects` takes 10 s, and in a drill stops the original. While the store hangs, appends wait 2 s after a start or a pause |
| aiokafka commits its old position after a restore or an eviction | Partly fixed: not on a new connection, if the offset is deleted, missing in the backup, set by aiokafka or committed since. That is proven unfixable | [aiokafka-commits-old-position](restores/aiokafka-commits-old-position.md) | `former_member_does_not_undo_a_reset`, `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection` | An evicted member gets its uncommitted records again |
| A repeated `cluster init` forms a second cluster | Proven unfixable | [second-cluster-after-erasure](membership/second-cluster-after-erasure.md) | [`init_forms_second_cluster`](../../tests/known_bugs/init_forms_second_cluster.py) |  |
| Another cluster on a node's address serves its clients | Partly fixed: only for clients that send ApiVersions 5 | [reused-kafka-address](membership/reused-kafka-address.md) | `test_node_refuses_a_client_of_another_default_cluster`, [`reused_kafka_address`](../../tests/known_bugs/reused_kafka_address.py) | A new cluster has its own Kafka cluster ID |
| With `name.reuse`, an old consumer skips records | Proven unfixable | [reused-name-skips-records](reused-names/reused-name-skips-records.md) | [`test_reused_names.py`](../../tests/consistency/test_reused_names.py) |  |
| A running group skips the first records of a recreated topic | Fixed | [recreated-topic-skips-records](groups/recreated-topic-skips-records.md) | `test_running_group_starts_at_the_first_record_of_a_recreated_topic`, `test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic` | One more entry in each shard for a deletion; in a branch, a read in each shard with groups |
| A producer ID from a burst has no cluster tag | Fixed | [untagged-producer-survives-restore](restores/untagged-producer-survives-restore.md) | `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production` | A shard starts at most 1,152 producers a second |

### Audit: wrong answers

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| A delayed batch commits after its abort is forgotten | Fixed | [forgotten-state-counts-as-absent](transactions/forgotten-state-counts-as-absent.md) | `delayed_batch_does_not_commit_after_the_eviction_of_its_abort` | A retriable error after an eviction |
| A fork of a linked compacted topic lacks keys | Partly fixed: by reasoning, not through a cluster of release 0.4, or for holes copied before protocol version 7 | [linked-fork-lacks-keys](links/linked-fork-lacks-keys.md) | `test_fork_among_records_that_the_source_has_compacted_is_refused` | Some exact fork points are refused |
| A bounded read misses a key that a pass has replaced | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | `test_readers_fail_after_compaction_has_passed_their_end` | The read fails if a pass goes beyond its end |
| A delayed batch is stored after its successor | Fixed | [delayed-batch-follows-successor](producers/delayed-batch-follows-successor.md) | `skipped_sequence_is_accepted_only_in_the_session_that_skipped_it` | 4 bytes for each batch; the delayed batch is refused |
| A delayed promotion takes later records | Fixed | [delayed-promotion-takes-later-records](promotion/delayed-promotion-takes-later-records.md) | `test_delayed_promotion_takes_no_later_record` | An idle connection can need a second request |
| A list of groups omits those of a coordinator that moves | Open: a tester refuted its proof, and an attempt to let one node list all groups failed | [incomplete-group-list](groups/incomplete-group-list.md) | [`group_list_retries_one_node`](../../tests/known_bugs/group_list_retries_one_node.py) |  |
| One late timestamp ends a fork by time early | Proven unfixable | [fork-by-time-outlier](forks/fork-by-time-outlier.md) | [`fork_by_time_truncated_by_outlier`](../../tests/known_bugs/fork_by_time_truncated_by_outlier.py) |  |
| A pause that no clock shows outlasts leases | Proven unfixable | [hidden-pause](reads/hidden-pause.md) | [`frozen_node_serves_stale_reads`](../../tests/known_bugs/frozen_node_serves_stale_reads.py) |  |
| With two live nodes, a drifting clock shifts relative times | Fixed | [two-clocks-shift-relative-times](reads/two-clocks-shift-relative-times.md) | `two_clocks_that_drift_apart_give_no_time_until_they_agree` | Beyond 2 s of drift, HTTP appends without timestamps fail |
| librdkafka's new records fail beside a resent one | Proven unfixable | [new-records-fail-with-resent-one](producers/new-records-fail-with-resent-one.md) | `test_new_records_do_not_fail_with_a_resent_one` |  |
| Under a reused name, another log's position is refused | Proven unfixable | [new-name-counts-as-reused](reused-names/new-name-counts-as-reused.md) | `test_position_with_an_earlier_epoch_is_refused_only_under_a_reused_name` |  |
| A fork of a linked topic has a part of a transaction | Partly fixed: not through a cluster of release 0.4 in which the link's user is no administrator | [linked-fork-splits-transaction](links/linked-fork-splits-transaction.md) | `test_end_of_a_copy_is_forked_only_with_whole_transactions`, `test_copy_of_a_copy_in_release_0_4_is_forked_only_with_whole_transactions`, `test_records_that_release_0_4_has_copied_are_forked_only_with_whole_transactions`, `test_copy_that_release_0_4_hides_from_the_link_is_forked_only_with_whole_transactions` | A fork at the end is refused while transactions overlap for 5 s, behind a copy in release 0.4, and after an upgrade until `link run` has confirmed the copy. Two ListOffsets and one entry in each shard, up to every 50 ms |
| A link from Kafka before 3.1 appends the records of a recreated topic | Fixed | [source-without-topic-ids](links/source-without-topic-ids.md) | `test_source_that_cannot_fetch_by_topic_id_is_refused` | Such a source is refused |
| A forced recovery empties a split's partitions, or keeps a part of a transaction | Partly fixed: proven unfixable for a commit that was decided before the loss; open for one that is decided during the outage, whose attempted fix aborted commits that succeed today; by reading, a repeated split can stall | [recovery-empties-split-partitions](restores/recovery-empties-split-partitions.md) | `survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both`, `transaction_that_is_open_in_a_forced_recovery_can_only_be_aborted`, `forced_recovery_keeps_all_or_none_of_a_decided_transaction`, `forced_recovery_keeps_all_or_none_of_a_transaction_that_commits_during_the_outage` | A second copy; open transactions must abort |
| kafka-python reports a stopped fork early | Proven unfixable | [stopped-fork-ends](forks/stopped-fork-ends.md) | [`stopped_fork_interrupts_kafka_python`](../../tests/known_bugs/stopped_fork_interrupts_kafka_python.py) |  |
| An erased node that restarts again confirms an old map | Fixed | [restarted-empty-node-confirms-old-map](reads/restarted-empty-node-confirms-old-map.md) | `test_restart_does_not_confirm_an_old_map` | None |

### Audit: security

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| A revoked credential works on nodes that are cut off | Partly fixed: for all but services, for which it is proven unfixable | [cut-off-nodes-serve-dropped-user](security/cut-off-nodes-serve-dropped-user.md) | `test_only_services_are_served_without_the_controller`, [`cut_off_nodes_serve_dropped_user`](../../tests/known_bugs/cut_off_nodes_serve_dropped_user.py) | Agents, and administrators other than `admin`, need the controller |
| Revocation on an old disk was untested for logins and appends | Fixed | [old-disk-accepts-dropped-login](security/old-disk-accepts-dropped-login.md) | `test_old_disk_alone_serves_no_dropped_user` | Only `admin` logs in to a restarted node without a lease |
| Clients without a credential hold all Kafka connections | Fixed | [anonymous-clients-hold-connections](security/anonymous-clients-hold-connections.md) | `test_full_listener_closes_its_oldest_anonymous_connection` | A lock in each handshake |
| Dropped records outlive the deadline in blob files and shared objects | Fixed | [dropped-tail-stays-in-shared-object](security/dropped-tail-stays-in-shared-object.md), [orphaned-blobs-outlive-erasure](security/orphaned-blobs-outlive-erasure.md) | `the_tail_of_a_dropped_fork_leaves_an_object_that_it_shares`, `blobs_that_a_crash_or_a_repair_leaves_without_a_segment_are_erased` | An object is copied at most once for each sweep; a start reads blob maps twice |
| Open connections outlive a removed authority | Fixed | [connection-outlives-authority](security/connection-outlives-authority.md) | `open_peer_connection_ends_exactly_if_its_authority_is_removed` | An atomic load for each read and write |
| A restore revives revoked credentials | Fixed | [restore-revives-credentials](security/restore-revives-credentials.md) | `test_restore_revokes_credentials_and_shares` | Passwords must be set after a restore |

### Audit: outages

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| After a zone's loss on saturated links, shards took no append for 88 s | Partly fixed: a failover still waits for a follower that has fallen behind; pacing its shard failed, and was undone | [saturated-links](replication/saturated-links.md), [follower-lags-on-saturated-links](replication/follower-lags-on-saturated-links.md) | `shards_of_a_lost_node_take_appends_although_the_other_links_are_saturated`, `follower_on_the_slower_of_two_saturated_links_stays_ready_for_a_failover`, `failover_waits_for_no_large_batch_on_a_slow_link` | About 27 probes a second to each peer. Leaders do not return to their preferred nodes across full links |
| Wide fetches and other work without a budget exceed the memory limit | Partly fixed: for wide fetches, wide offset requests and unread responses | [wide-fetches-exceed-memory](resources/wide-fetches-exceed-memory.md), [offset-requests-memory](resources/offset-requests-memory.md), [unread-responses-memory](resources/unread-responses-memory.md), [memory-without-budget](resources/memory-without-budget.md) | [`test_wide_fetches.py`](../../tests/isolation/test_wide_fetches.py), `test_wide_offset_fetches_stay_within_the_memory_limit`, `test_unread_responses_of_recent_records_have_a_bound`, [`production_connections_exceed_memory`](../../tests/known_bugs/production_connections_exceed_memory.py) | Above 131,072 fetched partitions for each 256 MiB, consumers take turns, as do wide offset requests. Fetch responses shrink while slow consumers hold unsent ones |
| A power loss in a late WAL write makes intact disks suspect | Open | [late-write-distrusts-disk](replication/late-write-distrusts-disk.md) | [`change_times.rs`](../../crates/simulator/tests/scenarios/change_times.rs) |  |
| A `chown` after a crash makes an intact disk suspect | Open | [chown-distrusts-disk](replication/chown-distrusts-disk.md) | [`chown_distrusts_disk`](../../tests/known_bugs/chown_distrusts_disk.py) |  |
| Forks' pins fill the disk, and production is refused | Partly fixed: not for rising ingest without an effective size limit, or a lost node's replicas; testers rejected both proofs | [pins-block-production](resources/pins-block-production.md) | `retention_that_fits_only_without_a_fork_is_refused`, `status_and_error_name_the_fork_that_fills_the_disk`, `lost_replica_is_rebuilt_although_a_fork_pins_its_history` | A new topic or a higher retention can be refused |
| librdkafka's `abort_transaction` blocks until the transaction's timeout | Open | [librdkafka-transaction-stalls](transactions/librdkafka-transaction-stalls.md) | [`test_delayed_requests.py`](../../tests/transactions/test_delayed_requests.py) |  |
| Its `send_offsets_to_transaction` hangs | Open | [librdkafka-transaction-stalls](transactions/librdkafka-transaction-stalls.md) | [`test_coordinator_lookup.py`](../../tests/transactions/test_coordinator_lookup.py) |  |
| That call fails with `_DESTROY_BROKER` | Open | [librdkafka-transaction-stalls](transactions/librdkafka-transaction-stalls.md) | [`test_coordinator_lookup.py`](../../tests/transactions/test_coordinator_lookup.py) |  |
| Its abort after a lost AddPartitionsToTxn is fatal | Open: a bug of the client, which librdkafka 2.17 has fixed | [librdkafka-transaction-stalls](transactions/librdkafka-transaction-stalls.md) | [`test_delayed_requests.py`](../../tests/transactions/test_delayed_requests.py) |  |
| Its consumer never fetches after a failed OffsetFetch | Open | [librdkafka-drops-offset-query](groups/librdkafka-drops-offset-query.md) | [`test_offset_fetch.py`](../../tests/groups/test_offset_fetch.py) |  |
| Without a controller voter, kafka-python and aiokafka stall | Open | [aiokafka-needs-controller](reads/aiokafka-needs-controller.md) | [`aiokafka_needs_controller_voter`](../../tests/known_bugs/aiokafka_needs_controller_voter.py) |  |
| Written forks of 2,000 partitions exceed a small node's limit | Open | [memory-without-budget](resources/memory-without-budget.md) | [`wide_forks_exceed_memory`](../../tests/known_bugs/wide_forks_exceed_memory.py) |  |
| A corrupt checkpoint stops a one-node cluster | Partly fixed: not if the node stops before it has found the damage | [one-node-loses-checkpoint](replication/one-node-loses-checkpoint.md) | `only_node_writes_its_corrupt_checkpoints_again`, `test_only_node_starts_with_a_corrupt_checkpoint` | The encoding holds the replication thread |
| A follower whose reserve is taken stays full | Partly fixed: not if other programs take the released space too | [pins-block-production](resources/pins-block-production.md) | `follower_whose_reserve_other_programs_have_taken_evicts_after_an_outage`, `follower_whose_released_space_other_programs_take_evicts_after_an_outage` | A file of 2% of the disk limit, and at most 1 GiB |
| With two live nodes, a clock that was ahead pauses retention | Partly fixed: each change of leader restarts the wait | [fast-clock-pauses-retention](replication/fast-clock-pauses-retention.md) | `records_that_a_fast_clock_has_dated_expire_and_never_early`, `record_that_a_fast_clock_has_dated_expires_while_leaders_change` | One lookup for each log and pass |
| A promotion without limits never ends while new keys arrive | Partly fixed: the report has the limits to send | [delayed-promotion-takes-later-records](promotion/delayed-promotion-takes-later-records.md) | [`new_keys_restart_promotion_check`](../../tests/known_bugs/new_keys_restart_promotion_check.py) | Not measured |
| A static member that has moved to another fork is fenced | Fixed | [moved-member-keeps-fork-scope](groups/moved-member-keeps-fork-scope.md) | `member_leaves_the_scope_with_which_it_shares_no_fork` | The member gives up its partitions once |
| A large batch on a slow link delays other requests | Open: for the shard's other partitions. It is proven unfixable for one connection or partition | [large-batch-deposes-leaders](replication/large-batch-deposes-leaders.md) | [`large_batch_delays_other_shards`](../../tests/known_bugs/large_batch_delays_other_shards.py) |  |
| A start with small blobs takes 30 s | Fixed | [start-reads-each-blob](replication/start-reads-each-blob.md) | `adjacent_blobs_take_one_read` | A start reads gaps of up to 256 KiB |
| A fork by time among postdated records needs the store | Open | [fork-by-time-outlier](forks/fork-by-time-outlier.md) | [`postdated_fork_needs_store`](../../tests/known_bugs/postdated_fork_needs_store.py) |  |
| A trim by release 0.2 refuses the check `keys` | Open | [selective-fork-never-promoted](promotion/selective-fork-never-promoted.md) | [`old_trim_refuses_promotion`](../../tests/known_bugs/old_trim_refuses_promotion.py) |  |
| sarama fails sends, or abandons a partition | Open | [clients-recover-slowly](producers/clients-recover-slowly.md) | [`sarama_producer_stalls`](../../tests/known_bugs/sarama_producer_stalls.py) |  |
| kafka-python loses its assignment in an interrupted join | Open | [kafka-python-interrupted-join](groups/kafka-python-interrupted-join.md) | [`kafka_python_interrupts_join`](../../tests/known_bugs/kafka_python_interrupts_join.py) |  |
| Admin clients are refused without a fault | Proven unfixable | [strict-rules-refuse-admin-clients](late-requests/strict-rules-refuse-admin-clients.md) | [`admin_clients_take_turns`](../../tests/known_bugs/admin_clients_take_turns.py), [`active_admin_refused_after_reuse`](../../tests/known_bugs/active_admin_refused_after_reuse.py) |  |
| A librdkafka admin client times out waiting for the controller | Partly fixed: not for an only bootstrap server, or a silent controller, whose proof is unchecked | [admin-client-waits-for-removed-controller](producers/admin-client-waits-for-removed-controller.md), [clients-recover-slowly](producers/clients-recover-slowly.md) | `test_librdkafka_admin_client_leaves_a_controller_that_has_stopped`, `test_librdkafka_connection_that_has_only_read_offsets_ends_with_its_controller`, [`admin_waits_for_silent_controller`](../../tests/known_bugs/admin_waits_for_silent_controller.py) | A client whose only bootstrap server is lost waits for it |
| Clients wait for their request timeout at a silent machine | Open | [clients-recover-slowly](producers/clients-recover-slowly.md) | [`test_silent_machines.py`](../../tests/kafka_api/test_silent_machines.py) |  |
| After a power loss of all nodes, librdkafka took 63 s | Open | [clients-recover-slowly](producers/clients-recover-slowly.md) | [`test_silent_machines.py`](../../tests/kafka_api/test_silent_machines.py) |  |
| A stalled client holds production's memory for 2 s | Open | [overload-and-stalled-clients](resources/overload-and-stalled-clients.md) | `test_request_that_stalls_in_its_second_half_delays_no_append` |  |
| Beyond 4,096 transactional IDs in a shard, an idle producer is evicted | Open | [memory-without-budget](resources/memory-without-budget.md) | [`test_coordinator_limits.py`](../../tests/transactions/test_coordinator_limits.py) |  |

### Audit: other promises

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| Delivery p99 is above 30 ms on separate machines | Open | [twelve-machines](../measurements/twelve-machines.md) | None |  |
| Forks raise production's p99 | Open | [agents-on-one-host](../measurements/agents-on-one-host.md) | None |  |
| Forks take hundreds of milliseconds on 60 machines | Open | [sixty-machines](../measurements/sixty-machines.md) | None |  |
| A producer's fast clock makes a fork scan history | Open | [fast-clock-slows-fork-creation](forks/fast-clock-slows-fork-creation.md) | [`fast_clock_slows_fork_creation`](../../tests/known_bugs/fast_clock_slows_fork_creation.py) |  |
| Uploads fall behind at 1.5 GB/s | Open | [sixty-machines](../measurements/sixty-machines.md) | None |  |
| Java consumers fall behind at 25 MB/s a node | Open | [stock-clients-on-machines](../measurements/stock-clients-on-machines.md) | None |  |
| Release 0.4 is slower than 0.3 in appends, forks, rebuilds and failover | Open | [release-0.4-cost](../measurements/release-0.4-cost.md) | None |  |
| Ingest, replay and compaction miss their goals | Open | [release-0.4-figures](../measurements/release-0.4-figures.md) | None |  |
| Kafka Connect's retries can duplicate records | Open | [clients-recover-slowly](producers/clients-recover-slowly.md) | `test_retry_of_an_internal_record_is_stored_once` |  |
| The guarantees and the known issues omitted known exceptions | Fixed | [unreproduced-observations](testing/unreproduced-observations.md) | None | None |
| Some outcomes depend on timers, or on a guess at the client | Open | [unreproduced-observations](testing/unreproduced-observations.md) | None |  |

### Audit: observations and tests

| Bug | State | Entry | Test | Cost |
| --- | --- | --- | --- | --- |
| Stalls, timeouts and crashes that were seen once or twice (nine reports) | Open | [unreproduced-observations](testing/unreproduced-observations.md) | None |  |
| `committed_offset` was violated once, in an aborted run | Open | [unreproduced-observations](testing/unreproduced-observations.md) | None |  |
| Ten records were read twice under a reused name | Open | [untraced-wrong-answers](testing/untraced-wrong-answers.md) | None |  |
| The derived checker excused refusals, and skipped compacted topics | Fixed | [bounded-reads-look-complete](reads/bounded-reads-look-complete.md) | [`test_derived_checker.py`](../../tests/independent/test_derived_checker.py) | None |
| Tests were relaxed or removed, or lack cases (ten reports) | Partly fixed: its entry lists the open gaps | [weakened-tests](testing/weakened-tests.md), [missing-combinations](testing/missing-combinations.md) | [`test_derived_checker.py`](../../tests/independent/test_derived_checker.py), [`power_loss.py`](../../tests/disks/power_loss.py) | About 4 minutes of CI workers |
