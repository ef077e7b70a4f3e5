# Changing a group's members

**Problem.** Voters were fixed. A dead node left its 24 shards with two copies for good, and no node could
join. A change of members has to be safe together with three things that plain Raft lacks: leases, replicas
that may have forgotten something, and snapshots that bypass raft-rs.

## When a configuration takes effect

| Option | Assessment |
| --- | --- |
| On apply, as raft-rs and etcd do | The configuration then depends on the commit index, which a restart or a restored disk can lower. Its entries are protobuf, which would have to be parsed from the network. Not measured. |
| On append, as in the Raft paper | Chosen. It depends on the log alone, which is what recovery compares. |

raft-rs sees only normal entries. After each append or truncation that changes the latest configuration,
the replica builds a new progress tracker and keeps the progress of the members that stay. Undoing a
configuration through `apply_conf_change` was rejected: it takes several calls, and on a leader each of them
can commit with an intermediate quorum.

| Option | Assessment |
| --- | --- |
| One voter at a time: three, four, three | With four voters, two are in one zone, and the loss of that zone stops the group. A rebuild needs all three live ones. Not measured. |
| A joint configuration | Chosen. The two voters that stay are a quorum throughout, and two voters can be replaced at once. |

A leader never appends its own removal; it hands over during the joint configuration. So a removed voter
never receives the entry that removes it, and the paper's case of a leader or candidate outside its own
configuration cannot occur. A joint configuration whose new voter fails is undone after five election
timeouts, since it needs both remaining voters.

**The lease needs no change.** Other voters can elect only after the joint entry has committed. A majority of
them has then received an append that is later than any heartbeat which only the old voters confirmed.

## Who decides

The catalog holds a target, and the group's leader takes the steps by itself. A controller that issued each
step would stall a move halfway, in a joint configuration, whenever it lost its quorum. Each configuration
records the epoch of the target that it serves, so a new leader with an old cluster map does not move the
group back. The controller's own voters move by the same code.

## Recovery across configurations

"Ask all other voters" has no meaning for a replica that has forgotten who they are.

| Option | Assessment |
| --- | --- |
| A new replica ID for each membership | It makes a replica that moves away and back a different voter. But a wiped replica would need the controller or a majority, and a cluster restored from copies would still need the old exchange. Not measured. |
| The node ID, and an exchange that discovers the configuration | Chosen. A deleted and recreated replica is one more replica that has forgotten. |

Each answer names the sender's latest committed configuration and the later ones in its log. The replica needs
answers from all members of the highest committed one and of those later ones. Three details came out of
looking for counterexamples:

- A higher committed configuration voids the answers so far. Otherwise an early answer of a voter that stays
  could stand in for a removed leader, which alone had reported an entry.
- Learners must answer, since one can already be a candidate by an entry that nobody else kept.
- A learner's log position must not count. It can hold an entry that the leader sent and never synced, and
  after a restore of all nodes no voter could then reach the bound.

With only that rule, a dead learner would block recovery. So there is a second one: a leader appends an empty
entry when it first sees the query, and reports it once it has committed without the recovering replica. A
candidate that holds a forgotten vote lacks this entry and can no longer win. A quorum of heartbeats is not
enough, since that candidate's log would still be current after the leader died. This rule also lets one of
five voters recover while another is down.

A recovering replica votes when too few others are intact. "Intact" now expires after two election timeouts
without an answer. Before, a voter that answered and then died kept the group without a leader.

## One dead node and one suspect replica of three

This stays with the operator. The intact replica cannot tell it from a history in which the other two elected
a leader and committed, and one of them was then wiped.

Demoting a dead voter at once would make it safe, since every later commit would be on both others. But if the
dead node returned and another failed before its promotion, the group would stop where doing nothing would have
kept it running. That is the likely course of two zone outages in a row. Not measured.

## Deleting a replica

A node deletes a replica when the catalog's record of a committed configuration and the target both exclude it,
unless its own log makes it a voter of a later configuration. A learner can always be deleted, since no commit
has counted on it. Waiting for the removal entry instead would keep the files of every node that was down.

## Forced recovery

The first version only made the best survivor the sole voter. That would have lost new acknowledged records: the
catalog still had start offsets beyond the survivor's end, and retention would have trimmed up to them. Forks would
have shown new records as their prefix. The catalog now lowers those starts and drops those forks first.

Taking the ends from the survivor's applied state dropped a whole fork in the scenario, because a restarted idle
replica has not applied its last entry. It now applies its entire log first.

## What the simulator found

No violation of safety in 3,000 seeds with membership faults. The failures were of liveness:

| Symptom | Cause |
| --- | --- |
| A node never got a newer map, and new shards never formed. | It always asked the peer with the highest ID, which had joined later and had no known address. |
| Two removed nodes never stopped. | Each heard the other, so neither counted as isolated and asked for the map. |
| A wiped initial node never recovered its controller replica (1 of 2,000 seeds). | A second detection of the old disk restarted the recovery from `initial_nodes`, which had been removed, and forgot the map's configuration. |
| The workload did not finish in time (7 of 2,000 seeds). | A defect of its clients: they kept dialing nodes that had left, and never bootstrapped again. |

With stock clients, one run of the resize test saw librdkafka report delivery without an offset. Its source does that
for a failed batch whose successor succeeds, which a retry during a handover can cause. [The independent check](../testing/independent-check.md)
later confirmed that with a trace. The test accepts such a report, and checks the record in the log.

On two cores, the first version of that test stalled: its load left no idle time, so the fork threads starved. A node
also took over 2 s to close its sockets after SIGTERM, probably because those threads had to run to exit.

## Can the scenarios fail?

Each bug was planted in a scratch build of `584b473`, and the 19 membership scenarios were run.

| Planted bug | Scenarios that failed |
| --- | --- |
| Voters are swapped without a joint configuration | 5, among them the partition during a change |
| A learner is promoted before it has caught up | 6 |
| A new replica that is not a voter skips recovery | 1: the stale leader whose followers moved away and back |
| Recovery keeps to the configuration on its own disk | 1: the restore to an earlier configuration |
| One answer completes a recovery after a move | The same one |
| A node deletes its replica when the target excludes it | 4 |
| An overwritten configuration stays in effect | None, and none of 164 seeds. The next leader almost always appends the same configuration. A unit test now covers it. |

## Four seeds that never recovered

Seeds 0 to 9,999 on `ea75654` had no safety violation, and four runs in which a replica stayed behind: 1914, 6219, 7805 and 9664.
The guess was a defect of recovery after `OldBlockSnapshot`. It was wrong: every recovery had finished. All four seeds have the slowest
disk, the busiest workload and 16 KiB WAL files, as do 61 of the 10,000. The replicas were slower than their leaders.

| Seeds | Evidence | Cause | Fix |
| --- | --- | --- | --- |
| 6219, 7805 | A snapshot took 48 to 83 s, and the next one followed. | The repair class, three segments at a time, copied no faster than the shard grew. Doubling `move_rate_mb` did not touch that limit. | A copy compares itself with the shard's growth, and becomes urgent (`a9b3def`). |
| 1914, 9664 | The node's WAL never had a spare file. In 1914 its backlog grew past 1,000 records. | A backlog needs more files than are retained. The allocator removed released files and zero-filled new ones, which is slower than recycling, so a node that fell behind stayed behind. | No removal for 5 s after a creation (`9b65521`). |

Two other changes were switched on in the stuck runs, at 70 s. Releasing files without waiting for the previous release, and
copying at most 1 KiB forward instead of 32 KiB, each ended 9664 but not 1914. The first was dropped. The second stays as an eighth
of the file size, since the copy was larger than the file that it freed.

Not measured: making every voter's copy urgent, which would take the disk from production after each restart.

Any change reorders a seed's events, so the four seeds prove little by passing. Each cause has a directed test that fails without its
fix. With both fixes, those 61 seeds and seeds 0 to 1,719 passed. All 10,000 were not run again.
