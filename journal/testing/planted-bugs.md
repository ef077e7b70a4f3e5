# Planted bugs: can the checks fail?

## Problem

A run without a violation means little unless a wrong server would have failed it. So each bug
below was planted in the real server, in a scratch copy of `67fbfc4`. All were compiled into one
build, and an environment variable enabled one at a time. With none enabled, that build passed
seeds 0 to 699 and all scenarios.

## The changes

| Bug | Exact change |
| --- | --- |
| Acknowledge before sync | `Replica::handle_ready`: if a ready has entries and no write is pending, append the WAL record, then call `on_persist_ready` and send the deferred messages at once. |
| No deduplication after failover | Each producer stores the term of its last batch. In `accept_batch`, a recognized retry is appended again if the term differs. |
| Fork point at the end, minus 1 | `cut_by_time`: for `PointRequest::End`, restrict a non-empty, resolved prefix to `start..end - 1`. |
| Explicit fork point, plus 1 | `cut_at_offset`: after the range check, `offset = (offset + 1).min(end)`. |
| End offset from a deposed leader | `confirm_logs` (ListOffsets): read at once if `get_leader_term()` is set, without a quorum round. |
| A wiped node votes | `admit_raft_message`: a recovering replica admits vote requests once its promise has ended, and appends from the node that it voted for. |
| Stale fork name | `ForkCache::run_round` skips `self.invalidate(resolution.invalidations)`. |
| The collector ignores a topic's pins | `collect_shard` empties the pins of each of `topic_logs`. |
| The collector ignores a dropped ancestor's pins | `collect_shard` empties the pins of each of `dropped_owners`. |
| The lease survives a transfer | `Leadership::has_lease` ignores `is_lease_revoked`. |
| A dropped tail is recreated | `Shard::append_batch` skips the comparison with `min_catalog_index`. |

## Results

"Before" is the simulator as first written, on the server of `897fa94`. The other columns are after
the changes below. `cargo test -p forklog-simulator` runs seeds 0 to 31 and the scenarios, and now
fails for every bug.

| Bug | Failed seeds of 0 to 63: before, after | First seed, and its violation | Failed seeds of 0 to 31 | Failed scenarios, and the most direct |
| --- | --- | --- | --- | --- |
| Acknowledge before sync | 3, 21 | 0, `ForkExists` (most often `Durability`) | 11 | 7, `append_survives_a_power_loss_…` (new) |
| No deduplication | 55, 50 | 0, `RetryOffset` | 26 | 1, `retry_after_failover_…` |
| Fork point minus 1 | 64, 64 | 0, `ForkPoint` | 32 | 10, `new_leader_gives_no_stale_…` |
| Fork point plus 1 | 62, 61 | 0, `DenseOffsets` (most often `ForkPoint`) | 31 | 4, `fork_that_races_retention_…` |
| Deposed leader | 0, 2 | 21, `FreshEndOffset` | 1 | 1, `resumed_leader_gives_no_stale_…` |
| A wiped node votes | 2, 9 | 0, the cluster does not recover (5 of the 9 name a promise, such as `FreshOutOfRange`) | 7 | 4, `wiped_node_does_not_vote_…` |
| Stale fork name | 61, 58 | 0, `NoStaleName` | 30 | 3, `append_after_a_name_is_reused_…` |
| A topic's pins | 51, 47 | 1, the final read is blocked | 22 | 7, `old_fork_keeps_only_its_own_prefix` (new) |
| An ancestor's pins | 49, 51 | 0, the final read is blocked | 27 | 3, `dropped_ancestor_keeps_only_…` (new) |
| Lease | 0, 0 | 200, `FreshEmptyFetch` | 0 | 1, `leader_that_misses_the_result_of_its_handover_…` (new) |
| Recreated tail | 0, 0 | none | 0 | 1, `delayed_append_does_not_recreate_…` (new) |

The two stale-answer bugs stay rare among mixed faults: 6 and 1 of seeds 0 to 255. With only
`IsolatedPause`, 15 of 64 seeds find the deposed leader. With only `UnconfirmedHandover`, 11 of 64
find the lease. The tests therefore also run 16 seeds with each of these faults alone.

A missing chunk is an error, not a wrong answer, so the checker names no promise for the two
collector bugs. They fail the liveness check.

### `forklog verify`

One run of 45 s for each bug on `562fa52`: three processes, `--seed 1 --step-interval 50ms`. Without
a bug, all faults gave no violation.

| Bug | `--faults` | Result |
| --- | --- | --- |
| No deduplication | all | 12 violations, first `RetryOffset` |
| Fork point minus 1 | all | 558 violations, first `ForkPoint` |
| Fork point plus 1 | all | 177 violations, first `DenseOffsets` |
| Deposed leader | `pause,isolate` | 1 violation, `FreshEndOffset` |
| Stale fork name | all | 211 violations, first `FreshOutOfRange` |
| Either collector bug | `none` | Fails: clients are still blocked after 300 s |
| Acknowledge before sync | `kill-all` | Missed. SIGKILL loses no write that has reached the kernel. |
| A wiped node votes | `erase,restore` | Missed. With one fault at a time, both other replicas are complete. |
| Lease | `terminate,one-way-partition` | Missed. It needs both faults at once. |
| Recreated tail | all | Missed. |

## What was strengthened

Uniformly random faults missed each bug that needs two or three events in a fixed order. Neither
the scenarios nor the seeds caught the lease or the recreated tail. The new faults build the order:

- **`UnsyncedPowerLoss`** hangs all disks for up to 300 ms before the power fails. Otherwise an
  entry is unsynced on a majority for only a few milliseconds.
- **`EmptyDiskAtFailover`** lets one follower fall behind, then erases the other and stops the leader.
- **`IsolatedPause`** pauses a leader until it has a successor, and resumes it before the links heal.
- **`UnconfirmedHandover`** blocks a leader's inbound links and shuts it down.

## What failed

- `IsolatedPause` alone first found the deposed leader in only 2 of 32 seeds. Kafka answers in
  order, so a ListOffsets request can wait behind an older one that needs a quorum, until the node
  has stepped down. Resetting the connections before the resume raised that to 7 of 32.
- The first scenario for the recreated tail delayed the append behind a long poll on its own
  connection. It caught the bug until an unrelated fix made the server resolve the name again after
  any other request; then it passed with and without the bug. It now delays the append in admission,
  and asserts both that the append waited and which check refused it.
- No random fault delays one append for the 3 s of a collection while its shard keeps committing.
  That bug rests on its scenario. `crates/core` also tests the check, but was not run with the bug.

## Other scenarios that were shown to fail

| Change | Scenario that fails |
| --- | --- |
| `reclaim_wal` copies only small groups forward | `wal_stays_bounded_while_one_shard_has_no_quorum` |
| `check_catalog_index` always succeeds | `controller_whose_voters_all_lost_their_disks_refuses_service` |
| `refine_start` ignores a chunk's append marks | `records_inside_an_old_chunk_expire_…` |
| `drop_owners` keeps group offsets | `group_offsets_of_a_dropped_fork_are_freed` |
| `DiskIdentity::open` ignores the change time | `node_restored_in_place_does_not_vote_…` |

## Replay nodes and descriptor leases

The same method, on the server of `5cc5619` with the workload of `ebdf366`. In that build every fetch confirmed its high watermark,
to exclude the second real bug below. `verify` ran for 30 s with `--replay-nodes 2 --faults none --seed 1 --step-interval 50ms`.

| Bug | Exact change | Failed seeds of 0 to 9, `--replay-nodes 2` | `verify`: violations, and the first |
| --- | --- | --- | --- |
| Stale end offset | `Mirror::is_fresh` is true after the first sync. | 10 | 174, `FreshContinuousFork` |
| Reordered forward | `send_messages` reverses the appends that are queued together. | 4 | 26, `ProducerOrder` |
| Cached chunk of a reused name | A chunk's cache key is its log's name, its partition and its first offset. | 9 | 14, `NoStaleName` |
| Lease not revoked | `DescriptorCache::revoke_lease` does nothing. | 10 | 415, `FreshEndOffset` |

Every producer of the workload was idempotent, and a sequence check turns a reordering into a retry. So the generator
`unsequenced-appends` was added; each seed's first violation is in one of its logs.

Narrower variants, each with 16 seeds and only the faults named:

| Bug | Faults | Failed seeds | Failed scenarios |
| --- | --- | --- | --- |
| The leader waits only 100 ms for a holder | `ReplayControllerLinkCut`, `ReplayPause` | 4 | 2 |
| A new leader does not wait for old leases | `Shutdown`, `ReplayIsolatedNode` | 2 | 1 |
| A grant counts although its revocation came first | None | 1 | Not run |
| A mirror trusts a sync without proof of leadership | `ReplayDeposedLeader` (new) | 2 | 1 (new) |
| The receiver of forwards has no lock and no sequence check | `ReplayLeaderLinkCut`, `ReplayConnectionReset` | **0** | Not run |

`ReplayIsolatedNode` missed the first variant, since an isolated node can read nothing anyway. Four faults of the storage nodes
missed the fourth in 32 seeds: the replay node must reach the old leader, and not the new one. The last probably needs appends that wait
for admission, which the light workload rarely causes.

### Real bugs that the runs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| In 14 of 20 seeds without faults, a continuous fork showed its promoted records twice. | A promotion extends the fork's merge list, but reported only the parent's log as changed. | `b1f9117` |
| In 3 of 60 seeds, a fetch had a stale high watermark. | A full response that continued a replay waited for no leader. | [replay-reads.md](../decisions/replay-reads.md) |
| In 7 of 900 seeds and in `verify`, a late DeleteGroups or OffsetDelete removed newer offsets. | A request returns to its coordinator after two elections, but a replay node forwards it after one. | `08487ef` |
| The same, in 1 of 1,000 further seeds. | A restart erases the coordinator's history of retries, and closes no connection to a replay node. | Requests from before its start are refused. |
| In one seed, a dropped name existed again. | A creation that had timed out between two nodes was not superseded by a later one on the same connection. This needs no replay node. | `6797615` |

Three `NoStalePosition` failures were the workload's: it moved a production consumer from a storage node to a replay node, which
no Metadata response does.

## Follower reads, splits and forwarded appends

No simulated client passed for librdkafka, so no node ever [forwarded](../decisions/handover.md) an append. The generator `forwarded-appends` does, and sends half of its pipelines to a random node.
30 seeds with it and their own faults have no violation.

| Bug | Exact change | Options | Failed seeds | First violations |
| --- | --- | --- | --- | --- |
| Duplicated forward | Batches without a producer ID are forwarded, and twice. | That generator, no fault | 4 of 4 | `DenseOffsets`, `NoDuplicate` |
| Reordered forward | They are forwarded once, after up to 2 ms, and without waiting for the predecessor. | The same | 3 of 4 | `ProducerOrder` |
| The same for idempotent batches only | | The same | **0** of 4 | |
| Stale follower | `confirm_follower` reuses its first success. | No generator | 6 of 6 | `FreshHighWatermark`, `FreshEmptyFetch` |
| Early export | A child imports an export from 50 ms before the freeze. | `--faults Split`, no generator | 6 of 6 | `TotalOrder`, `FreshContinuousFork`, and four panics |

The third breaks no promise. A check was written for it, on the guess that the batch that passes gets OUT_OF_ORDER_SEQUENCE_NUMBER. It gets a retriable error instead, and its retry is stored in order.
So that check could not fail, and `82928e3f` deletes it.
