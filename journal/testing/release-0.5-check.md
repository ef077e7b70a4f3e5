# The testers' checks of release 0.5

Model-written testers ran the real programs on one shared machine with 32 cores, at load averages of up to 200. They did not write the code that they tested.
The [bug index](../bugs/README.md#later-finds) has the state of each find, and the [observations](../bugs/testing/unreproduced-observations.md#later-leads) have their leads.

## On `91245406`

That build has the refusal of a fetch session's switch, the bound on unsent responses (`0d3e31d9`), the confirmation of linked transactions for each writer (`f2c54ec6`),
the changes to truncated offsets and lost transactions (`2e4c1e98`), the repaired tests (`e08a34ad`) and the removal of pacing. Testers tried all of these.

| Part | What held | Finds |
| --- | --- | --- |
| Recorded histories on five nodes, with kills, pauses, cuts, splits, erased disks, bit flips and power loss | No check saw a lost record. Two reported wrong answers were errors of the checker | Three ways to exceed the memory limit |
| Upgrades from 0.4 under load, with kills, a rollback and splits | 4 runs with 562,506 acknowledged records, and no violation | A producer from before the upgrade committed a part of a transaction after a forced recovery |
| Operators' procedures, erasure and revocation | 70 procedures, 7 runs of erasure and 3 restores | `cluster init` times out on slow disks |
| Clients and links | | Two forks with a part of a transaction, two needless refusals of forks, and one of kafka-python 2 |

## On the later fixes

| Fixes | Finds |
| --- | --- |
| Python callbacks, bounded streams and branches over several sources (`10fd232b`) | Two regressions of the callbacks, and a pass during a stream's first page |
| Lowered group offsets (`10fd232b`) | Two regressions: an unavailable shard failed all of OffsetFetch, and a commit in a recreated topic was rewound |
| kafkajs's additions (`10fd232b`) | A loss at the first addition, and a refusal after an idle close |
| The limit on the tails of a split (`39ea8c4f`) | An abandoned split is not repeated |
| Linked transactions (`c338c312`) | `link create` never ended for a topic of a continuous branch |
| The recovery's mark on epochs, a slow follower's queue, and the corrected Python callbacks (`c338c312`, `69475626`) | None |
| The positions of forks across a restore (`1744c59c`) | A fork's offset with its parent's epoch is lowered |
| kafkajs's lookups, a stream's first page, a linked fork's parent and the limit of a started split (`12d53be7`) | Two needless refusals of kafkajs's commits |

The [check after the last fixes](release-0.5-histories.md) has its own entry.

## On `bc4f77ff`, and the fixes that followed

| Build | Part | Finds |
| --- | --- | --- |
| `bc4f77ff` | The core | `skip_conflicts` promoted a skipped key, and a distant negative offset ignored `end_offset`. A continuous fork's highest timestamp is never found (open) |
| `bc4f77ff` | Clients | kafka-python 2 hung after an abort. After a change of the partition count, `consume --group` exited, and groups stalled. Python unpacked an argument |
| `bc4f77ff` | Operators' procedures | A restore rewound a fork's group offsets. Records were skipped in a copy of a recreated topic, and in a topic that a recovery had lost. A new copy made an empty fork. A restore revives a dropped user (open) |
| `c4076932` | The fixes of links | Three healthy cut-overs waited. A process of release 0.4 blocks a cut-over, and a copy without its source topic refuses forks (both open) |
| `c4076932` | The fixes of recoveries and of kafkajs's lookups | A drain made a kafkajs commit lack a record, and a stored commit got `NOT_COORDINATOR`. An offset with an earlier log's epoch is lowered (open) |
| `199502d4` | The fixes of clients | Python missed a key that is an enum's member. kafkajs's refusals sustain themselves (open) |
| `199502d4` | The fixes of groups, promotions, links and splits | Needless refusals of a branch and of `skip_conflicts`, and a recovery that drops an intact child (all open) |

## Scripts and demo on `199502d4`

The reproduction scripts ran once, 14 at a time, at load averages of up to 260. The same nine failed as on `12d53be7`, with the same symptoms. The [bug index](../bugs/README.md#the-scripts-on-release-05) explains each.

| Scripts | Passed in the first run | Failed |
| --- | --- | --- |
| `worst` | 41 of 44 | `kafkajs_unkeyed_retry_stored_twice`, `cut_off_nodes_serve_dropped_user`, and the setup of `revoked_group_grant_erases_copied_offsets` |
| `wrong_answers` | 47 of 47 | |
| `outages` | 42 of 46 | `copy_on_fork_fences_production`, `dead_replay_node_stops_expiry`, `kafkajs_cannot_commit_after_reconnection`, and the setup of `fork_tails_prolong_split` |
| Earlier releases' bugs | 134 of 136 | The setups of `replay_node_keeps_abandoned_map` and `store_hang_exceeds_error_bound` |
| Further modes: all 9 of `worst` and `wrong_answers`, and 3 of `outages` | 11 of 12 | `kafkajs_unkeyed_retry_stored_twice --kill` |

The table does not count these reruns:

- A copy of `revoked_group_grant_erases_copied_offsets` passed once with `--keep-offsets billing`, and one of `replay_node_keeps_abandoned_map` with `--keep-credentials`.
- `store_hang_exceeds_error_bound` passed 2 of 2 unchanged runs. Its setup failed in 1 of 2 runs on `bc4f77ff`, and in 6 of 21 runs of instrumented copies on `199502d4`; the other runs passed.
  In the three failures whose responses were inspected, a read returned records within 30 ms, although the script expects it to need the paused store. Waiting until the store's process had stopped did not prevent the failure (3 of 12 runs). The source of those records was not traced.

`forklog demo` passed once outside the checkout, with a copied binary. Its agents finished 24 of 24 tasks, and it checked 165,025 records without a violation.

## Seeds and fuzzing

The 150 simulator seeds from 1500000 ran to their end on `77c6302d`, and passed. Of the first 752 seeds from 1600000 that ended on `199502d4`, [one failed](../bugs/membership/moves-stall-after-snapshots.md).

`scripts/fuzz 120` ran all 15 targets on `77c6302d`, without a finding. The counts of inputs ranged from 2,687 (`http`) and 4,704 (`node`) to 1.7 million, so those two were barely explored.
In an earlier run on a starved host, `node` exceeded its 20 s on the empty input, while its cluster started.

## Not tested

- Separate machines, Amazon S3 and MinIO, and real Kafka as a link's source.
- Latency, isolation and quotas. The figures of the manual are those of release 0.4, apart from [the fixes' cost](../measurements/cost-of-fixes.md).
- In the recorded histories: forced recovery, backups, upgrades, one-node clusters, and clients other than librdkafka, kafka-python and Java. At load averages above 140, all five long runs exceeded a timeout for a catch-up or a move.
- In the operators' runs: clients other than librdkafka, and old nodes after `claim-objects`.
- sarama after a restore. Its commits were imitated with librdkafka.
- Without their fixes: `commit_sent_after_the_election_is_not_refused_as_late`, the two unit tests of a sole member's generations, and the three scenarios of `max_split_tails`.
- Two changes that a repeated split needs have no test: the map without announcements, and a running child's repeated `FinishSplit`.
- Several [tests of the links' fixes](../bugs/testing/link-tests-on-release-0.4.md) were never seen to fail.
