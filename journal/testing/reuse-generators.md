# Generating late requests, reused names and reused sequences

## Problem

Release 0.1 (`04265a5`) passed the simulator and `forklog verify`, and directed tests with stock clients
then found lost records and wrong answers. The random tests could not have found them:

- The checker allowed a request without a reply to take effect on any later log of its name, and the
  workload retired each name that had such a creation or drop.
- A topic's existence was not checked, and no topic's name was reused.
- Producers never reused a sequence, readers had no position, and promotion was the only administration request.
- Only a successful use renewed a lease in the model. Across a cut link every use failed, so the expiry was legal.

## Options

| Question | Option | Result |
| --- | --- | --- |
| How to delay a request | Only pauses and partitions, with names always reused | 6 of 150 seeds failed on the 0.1 server, all with a vanished fork. Kept, but it reaches one kind of request. |
| | A proxy or a simulated link for each client | Not measured. It needs two implementations, and does not work with `--bootstrap-server`. |
| | The client's stream keeps the frame, reports a timeout, and writes the frame later (chosen) | 32 of 32 seeds, without any other fault. The node sees an established connection whose request comes late. |
| How to judge | Assertions in each episode | Not measured. Each would need its own rules for unknown outcomes under faults. |
| | Stricter rules in the one checker (chosen) | Episodes only record. The basic workload gains the rules too, and found seed 699 below. |

## Rules

- A write can change only a log whose creation began before its sender gave up. A pipelined request is exempt,
  since a node cannot bound its age. For a consumer's commit, the bound is the time of its position.
- Attempts with one request ID are one operation, from the first invocation to the success. That alone
  catches a second promotion.
- Settings, users and group offsets are registers. A late deletion must not pass a later answered one.
- `DUPLICATE_SEQUENCE_NUMBER` needs another attempt that can have stored the batch.
- "Not found" is final, except in Kafka's requests for records, offsets and metadata.
- The history records when one cut link was the only fault. Continuous use then guarantees half a lease, even if it fails.

## Results on `04265a5`

The simulator is a checkout of `04265a5` with `crates/verify` and `crates/simulator/src` of `90e13cb`, except `cluster.rs`
and `node.rs`. Each row ran `forklog-simulator 0..32 --generators G --faults F`.

| G | F | Failed seeds | First violation of seed 0 |
| --- | --- | --- | --- |
| `delayed-requests` | None | 32 | `FreshSetting`: the described UserQuota -1 misses an earlier write |
| `reused-names` | None | 32 | `NoStalePosition`: a consumer of an earlier log of this name skipped records without an error |
| `reused-sequences` | None | 30 | `Durability`: record 572 got DUPLICATE_SEQUENCE_NUMBER, but was never stored |
| `forks-in-use` | `LongLinkCut` | 20 | `ForkExists`: absent before any drop, with at least 1362 ms of its lease left |
| `new-partitions` | `IsolatedNode,IsolatedPause` | 11 | `TopicExists`: not found before any deletion |
| None | `ErasedInitialNodes` | 32 | `ForkExists`: absent before any drop, with at least 3563169 ms of its lease left |
| `forks-in-use,new-partitions` | None | 0 | |

The next table counts the logs with each violation, in those runs and in one of real processes:
`forklog verify --server-binary BINARY --duration 90s --seed 1 --faults long-link-cut,isolate,pause`.

| Fault | Violation | Simulator | `verify` |
| --- | --- | --- | --- |
| Late creation | `NoStaleName`: an operation reached the name while it did not exist | 55 | 9 |
| Late DeleteTopics of a topic | `TopicExists` | 37 | 4 |
| Late drop of a fork or branch | `ForkExists` | 16 | 6 |
| Late append | `NoStaleName` or `ForkIsolation`: the record was sent to another log | 59 | 9 |
| Late promotion | `PromotionReport` or `ForkIsolation`: no request promoted the record | 54 | 6 |
| Late DeleteRecords | `Retention` | 5 | 3 |
| Late CreatePartitions | `NoStaleName`: the value belongs to another log of this name | 29 | 2 |
| Late config change | The same | 29 | 2 |
| Late renewal | The same | 9 | 1 |
| Late ShareFork | The same | 10 | 1 |
| Late OffsetCommit | The same | 40 | 7 |
| Late OffsetDelete | `FreshGroupOffset`: -1 misses an earlier write | 42 | 9 |
| Late DeleteGroups | The same | 33 | 5 |
| Late DropUser | `FreshSetting` | 42 | 6 |
| Fetch at an old position | `NoStalePosition` | 280 | 29 |
| Commit of an old position | `NoStaleName` | 308 | 30 |
| Other records under a recent sequence | `Durability`: two records have one offset | 40 | 7 |
| Other records under an old sequence | `Durability`: `DUPLICATE_SEQUENCE_NUMBER`, but never stored | 30 | 5 |
| Resend in a new epoch | `NoDuplicate` | 5 | 2 |
| Expiry in use | `ForkExists` | 27 | 2 |
| Old cluster map | `TopicExists`, `FreshSetting`, `FreshSearch` | 20 | 1 |

Late CreateUser and AlterUser, and restamped retries, gave no violation on 0.1.

## Found in the first versions of the fixes

Seeds replay only on their build, so the table has the causes.

| Violation | Cause | Fix |
| --- | --- | --- |
| A late first attempt of a batch was stored again after a rewind | It had left the last five batches, and looked like other records under a used sequence. | `966d5cf` |
| A late creation revived a name, and a late DeleteGroups deleted a newer commit | The retry ran in the same millisecond as the connection's last response. | `458e9c2` |
| A late drop or renewal reached a recreated fork | So did the drop and the creation. | `2dda33a` |
| After a cut, an abandoned append entered a recreated topic | The check was skipped because the node's map was old, but the name had been resolved by the controller. | `2c3a279` |
| A late DeleteTopics dropped a recreated fork (seed 699 of `2c3a279`) | The node had started isolated, with its clock three years ahead, and dated the connection by it. | `955db7c` |
| DeleteTopics found no topic, and CreateTopics then said that it existed | "Still being deleted" was a final error, as in 0.1. | It is retriable. |
| A continuous fork missed records while it was described as running | The description changed only once all shards had stopped it. | It changes at the decision. |
| Seeds with users did not replay | The password's salt came from the system. | It comes from the `Environment`. |
| A consumer without a group or epochs skipped records on the new leader (seed 915 of `955db7c`) | The old leader announced the position only once, shortly after an isolation or during a cut. | Each refusal repeats it. |

A five-node `verify` run showed that last violation while the old leader was in a one-way partition. No other node knows
the position then, so this is a condition of the promise: the consumer moves on only if its old leader reaches the new one.

On `2c3a279`, 698 of seeds 0 to 699 passed, with 11,008 delayed requests; seed 190 was a false alarm. On `955db7c`, 399 of
seeds 700 to 1099 passed.

## Wrong guesses

- The first `verify` run saw no expiry in four cuts. It had three forks in use, and their clients sent one request
  in 20 to another node, which can renew the lease. With five forks and no such request it saw two, and the simulator's
  failed seeds rose from 8 of 20 to 20 of 32.
- Only 4 consumers of recreated topics skipped records on their old connection, against 32 stale commits: a new topic
  can have another leader. The consumer now follows it there. The tables predate that.
- The abandoned append was first blamed on a retry loop that resolves the name again. It resolves the ID.
- Repeating an announcement in `add_position` never ended, and exhausted the simulator's memory: an announcement prompts
  the client's connections, which announce again.
- Records promoted from a fork with two creations of unknown outcome counted as never sent.
- Two false alarms came from CreateFork: `is_new: false` can answer the request that created the fork, and
  "not found" can mean that the new fork has expired, not that its parent is missing.

## Seeds 0 to 1679 on `6da9afd`

Three failed. Four runs of `verify` of 90 s had no violation.

- 513 and 1445: a late creation found its name taken, and so became the name's latest event. After the drop its node repeated it, and a connection's
  own event does not count against it. A superseded creation now leaves the event alone, and both seeds pass.
- 648: both the old and the new leader restarted between the announcement of a lost position and the consumer's fetch, and announcements are only in memory.
  This is not fixed. It needs the positions in the shard's log, and affects only consumers without a group and without epochs.

## Not covered

- `IsolatedSuspend` cannot catch 0.1's fault, because simulated timers run during a suspend.
- `verify` has no `ErasedInitialNodes`: its proxy serves only initial nodes.
- Late changes of passwords and node states, group members with generations, and a resend in a new epoch with other batch boundaries.
