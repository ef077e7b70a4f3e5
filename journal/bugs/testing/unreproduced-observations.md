# Observations that were not reproduced (open)

**Found by** earlier tests, and collected by the audit of 0.4.0. None has a known cause. The next step for each is to repeat its run, and to keep the logs and the history.

| Observation | Source |
| --- | --- |
| In the simulator, a drain took over 120 s with seed 700022. A later run of 5,000 seeds had 3 timeouts | [New seeds](../../testing/release-0.4-seeds.md) |
| A producer or consumer stalled for minutes. kafkajs stalled after an outage of all replay nodes, and so did a client with both roles as bootstrap servers | [Known issues](../../../docs/known-issues.md#seen-rarely-and-not-reproduced) |
| A survivor stayed overloaded after a zone's loss. Endless scans kept new forks refused | The same |
| On an overloaded host, an erased node was not ready after 60 s, and splits stalled | [The independent check](../../measurements/release-0.4-check.md) |
| `committed_offset` was violated once, in an aborted run whose history was deleted unread. `retention` was violated in three runs | The same |
| A process with many librdkafka consumers crashed twice. "Skipped sequence numbers" has only a probable cause | [Delayed messages](../../decisions/transaction-delays.md) |
| `overloaded_node_refuses_forks_and_finishes_every_replay_without_an_error` failed once | [Cache admission](../../decisions/cache-admission.md) |
| Rolling restarts delay a few records by 0.9 s. A shard lost its leader during a link's first copy. Small producers' bursts had a p99 of 548 ms | [Handover](../../decisions/handover.md), [links](../../decisions/links.md), [fetches](../../decisions/fetch-coalescing.md) |

The audit made two more general points. The guarantees and the known issues omitted exceptions that other pages had; both now name them. And some outcomes
still depend on a timer or on a guess at the client, such as the confirmation of a sequence gap and the wake-up of librdkafka.

## Later leads

Model-written testers and developers reported these after the fixes. None has a script that repeats it, or an attempted fix.

| Lead | Evidence |
| --- | --- |
| kafka-python 3.0 stalled on 8 of 16 partitions for at least 90 s, after a node's removal and a hung disk | One recorded history, in which librdkafka had no gap above 12 s. 60 s of kills and pauses did not repeat it |
| All snapshot copies paused for 33 s | The same history. Each shard had a replica on a slow FUSE disk, and the host was busy |
| 2 of 33,709 calls of a librdkafka admin client to a live node failed with `_TRANSPORT` when another node stopped | One run on `e094e5c3`, and none of three on `5ae74498`. They probably crossed the close that [ends a connection with its controller](../producers/admin-client-waits-for-removed-controller.md) |
| A fork by time of a copy that was seconds old was empty instead of refused | Seen once. It is probably [a bug that is now fixed](../links/new-copy-forks-deleted-time.md) |
| A cut-over was refused with timestamps 30 s ahead and an unchanged `retention.ms` | Seen once, after [the check of deleted records](../links/cutover-hides-records-of-old-retention.md) was added |
| `cluster-map-unconfirmed` remained in a healthy cluster | One run. Only a later map [removes it](../producers/rebuilt-replica-needs-controller.md) |
| A recovery from a lagging replica of the controller stops uploads until `claim-objects` | Not examined |
| `cluster status --check` fails throughout a store's move at protocol version 6, and after a restore during a move | Not examined |
| A large listing of transactions holds its class's lock while it waits for memory | By reading |
| A librdkafka member's commit failed with `COORDINATOR_LOAD_IN_PROGRESS` during a graceful rolling restart | Seen once, on an overloaded host |
| Two librdkafka admin clients that reset one partition's offset in turn got `COORDINATOR_LOAD_IN_PROGRESS` without a fault | 2 of 6 calls, also on `e094e5c3` |
| Under CPU contention, a replica was still catching up after 60 or 120 s, or a move did not end | All five heavy runs on `91245406` at load averages of 140 to 200; one at about 50 passed. By reading, `catch_up.rs` takes 12 ms of heartbeat delay for congestion |
| `cluster remove` exceeded 60 s in `test_growing_restarting_and_shrinking_cause_no_client_error` | Three runs at load averages of 150 to 200, one of them on `91245406` |
| Beside a follower with a slow link, the producer's rate fell to 6 MB/s after 15 s | 1 of 3 runs on `91245406`. It fell to 0 in both runs of release 0.4 |
| A node installed three snapshots of one shard in 80 s without catching up | One run on an overloaded host. It also logged the replacement of one missing or truncated object three times |
| An erased node and a restarted one each installed three or four snapshots of one shard, and were not ready after 120 s | Seeds 701 and 703 on `199502d4`, at load averages of 140 to 270, without a control. In seed 706, a move did not end after six snapshots |
| The checker's `retention` was violated by 30 records that were 56 s old, with `retention.ms=15000` | Once, in that seed 703, whose aborted fault had left one clock 40 s ahead. No control |
| The checks `sequential_model` and `single_owner` were violated | Once each, in seed 704 on `199502d4`. The records [attribute both to the checkers](../../testing/release-0.5-histories.md), which were not changed: the model has no transaction timeout, and a member's `leave` preceded its `lost` |
| After a forced recovery, the retry of a commit that only the lost replicas had can get an abortable error, although intact partitions show its records | By reading `check_decision` |
| A transaction that is open since release 0.4 has no start term, by which a forced recovery is detected | By reading |
| A stream with `follow` and `end_offset` can fail after its last record, if a trim or a drop precedes its last read | By reading |
| The derived checker's `read_with_librdkafka` does not compare its end with the compaction horizon | By reading |
| With exactly-once and a connector's own `offsets.storage.topic`, Kafka Connect 4.3's `DELETE /offsets` times out after 90 s | Also with release 0.4. It follows an `IllegalStateException` inside Connect |
| A promotion of 1,000 records was `incomplete` (`test_promotion_splits_batches_for_the_limit`) | Once, at a load average of 170. Its message began with `0 o`, so it was a timeout after 6 s or an interruption, and not the refusal of a late request. 165 repetitions took at most 0.8 s |
| A Java consumer printed no record within 60 s of its start (`test_consumer_with_epochs_skips_no_record_under_name_reuse`) | Once, in the same run. The test took 91 s, and another Java consumer takes 30 s to close, so that one was probably ready only after about 60 s too. Three repetitions passed |
| `test_history_is_complete_and_in_order_after_a_leader_is_killed` had no finished task | Once, at a load average above 200. Its agents run under `SCHED_IDLE`, and have 5 s. No check of the records failed |
| Both cases of `test_connect_resumes_from_compacted_topics` and `test_python_package_replays_every_partition_of_a_stopped_fork` timed out | In that run. Both cases had reached their second worker. At a load average of 70, the tests take 31 s and 11 s |
| The only node started despite corrupt checkpoints (`test_only_node_starts_with_a_corrupt_checkpoint`) | Once, at a load average of 170. It had probably stopped before it depended on the first one, so that expected failure is not strict |
| kafka-python 2.3 times out in its next transaction after a node has closed its idle connection to the coordinator | Also with release 0.4. It looks like a bug of that client |
| A first `cluster init` printed "The cluster already exists" | 2 of 2 runs with throttled nodes, presumably from its own retry |
