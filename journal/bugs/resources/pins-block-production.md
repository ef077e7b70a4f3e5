# Forks' pins can fill the disk, and production is refused

**Found by** the audit of 0.4.0, and shown by a model-written tester: `pins_block_production`.

**Symptom.** On nodes of 400 MiB, one idle fork pins 100 MiB. A second topic then raises production's need to 300 MiB, and every append gets 503 until the fork is dropped. Neither the error nor the status named it.

**Cause.** The pin budget was checked only at a fork's creation.

**Fix.** The controller refuses a new topic, a higher retention or further partitions if the full retention of all topics would fit on a node only without what forks pin or can pin.
`retention.bytes` counts in full. A higher `retention.ms` scales what the topic retains. Limits that exceed the disk even without forks are accepted as before, since they say nothing about the need.

While a disk is short of space, the status names the node, what forks hold there, and the five largest forks that its principal can see.
The node that answers a refused request adds the names too: for a topic's change those that the principal can see, and for an append only if it can see all, since those names are cached for all principals.

**What remains.** The bug is open for rising ingest, for a topic without `retention.bytes` or with a limit above the disk, which is accepted unchecked, and for a node that receives a lost node's replicas.
The disk then cannot hold both production's retention and the fork's prefix, and appends are refused. `severed_fork_leaves_space_for_ingest_that_rises_later` and `lost_replica_is_rebuilt_although_a_fork_pins_its_history` are expected failures.

**A rejected proof.** The argument was that a server can only refuse appends, delete records within their retention, or take from a fork what it has shown, and that no admission prevents this, except one that
refuses every fork of a topic without `retention.bytes`. A model-written tester rejected it:

- `fork_ignores_empty_topic_retention` stopped production with `retention.bytes` on all topics, and an admission prevents that.
- The exception is itself a fix by refusal, so this is a choice of cost and no impossibility. It is also too narrow: any other topic without a size limit can fill the disk.
- It says nothing about a received replica. Its size is known before the move, so the controller could delay the move, or the admission could keep room for one lost node. Neither is built.
- It holds only for an unbounded rate into a topic without `retention.bytes`, after a fork was admitted.

**A narrower proof, also rejected.** It covers only a cluster without an object store in which some topic has no `retention.bytes`, as by default, and whose ingest rises after a fork's creation.
It does not cover a received replica, which stays a bug. Let a disk hold D bytes, and a fork's prefix P. These histories are equal up to the fork's creation:

1. The rate stays, and production's retention needs less than D − P.
2. After the prefix has left its topic's retention, that rate rises until production's retention needs more than D − P, but less than D.

Such a rate exists for every P above 0, so no headroom excludes the second history. If the server admits the fork, it must then refuse appends that would fit without the fork, delete records within their retention,
or take from the fork what it has shown. If it refuses the fork in both, it refuses every fork with a prefix on the default configs, however empty the disk is, which breaks the promise that a topic can be forked.
Of the three, only the refusal of appends loses no acknowledged record. `severed_fork_leaves_space_for_ingest_that_rises_later` and `topic_without_forks_has_space_for_ingest_that_rises` are the second history with and without the fork.

A model-written tester rejected it, because it omits a fourth option: moving a replica to a node with free space. The script `pins_block_production_beside_free_nodes`, which is not in the repository, ran one shard on three nodes of 200 MiB,
beside three empty nodes of 1,000 MiB. Appends still got 503 after 30 s, and no move started. After `forklog cluster drain` of the full nodes they succeeded, and the fork had all its 135 records (one run; without the fork, no append was refused).
The argument holds only if D is the capacity of the best placement, and the records are incompressible. So rising ingest stays an open bug.
`replicas_that_a_fork_fills_move_to_larger_nodes` is that script as an expected failure, and `replicas_without_forks_have_space_beside_larger_nodes` its control. No such move was attempted.

**Tests.** `retention_that_fits_only_without_a_fork_is_refused`, `status_and_error_name_the_fork_that_fills_the_disk`, `error_names_no_fork_that_its_principal_cannot_see`.

**Cost.** While forks hold space on a disk that is short of it, a node measures all forks every 15 s. Not measured.

## What a test of the fix found

A model-written tester found these three. The first two were regressions.

| Script | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| `refusals_name_hidden_forks` | The refusals of a topic and of an append told a service the names of others' forks. They checked the traffic class, or nothing. | Both first named no fork, and now filter by principal. | The two above |
| `first_size_limit_refused` | A topic's first `retention.bytes`, or one lowered from above the disk's size, was refused as growth. The estimate of the earlier limit was the present size. | A change that raises neither limit is admitted. | `lower_retention_is_accepted_although_it_fits_only_without_a_fork` |
| `fork_ignores_empty_topic_retention` | With the second topic created before the fork and still empty, the fork was admitted, and production stopped later. A node forecast only partitions with records, also in 0.4.0. | `retention.bytes` counts for all of a node's partitions. If that sum exceeds the disk, the written ones count, as before. | `fork_leaves_space_for_the_retention_of_partitions_without_records` |

librdkafka, Java, kafka-python, aiokafka and kafkajs all report the `POLICY_VIOLATION` of CreateTopics, AlterConfigs and CreatePartitions at once. Two leads are open, each seen once:
`validate_only` accepts a topic that the real request refuses, and a new topic's `retention.bytes` counts in full even with a `retention.ms` of 1 s.

The last fix has a cost: an empty topic's `retention.bytes` now takes the forks' headroom, so it can refuse forks and stop continuous ones, as the topic's first records would have.

## A follower without its reserve

**Symptom.** A follower whose reserve other programs have taken stayed full after an outage of the object store.

**Cause.** It frees an uploaded chunk only after a checkpoint has recorded the upload, and has no space for that checkpoint.

**Failed attempt.** The follower freed its oldest chunks that the leader's committed checkpoint had in objects, until the installation fitted. Its own state names no object for them before that installation,
which never comes if other programs take the freed space too. A forced recovery from that replica then lacked records that it had stored, and stayed unready:
`full_follower_frees_deleted_chunks_and_keeps_folded_ones` failed. That is worse than a lagging follower, so the change was reverted.

**Fix.** With an object store, a node holds a second reserve as a file, and a full follower removes it when it tries to install a checkpoint that adds nothing. That avoids both [earlier objections](../../decisions/disk-account.md):
a suspended follower accepts no writes that could take the space, and a node writes the file only once it uses four times as much.

On real processes, with a volume of 200 MiB, the follower had 176 MiB free 20 s after the store's return, in both runs. Without the fix it still had none after 70 s. The file was removed 10 s before a checkpoint fitted.

**What remains.** Other programs can take the released space too, or fill the disk before the file is written. A file system that compresses zeros holds no space for it.

**Tests.** `follower_whose_reserve_other_programs_have_taken_evicts_after_an_outage` was an expected failure. `follower_whose_released_space_other_programs_take_evicts_after_an_outage` is one.

**Cost.** 2% of the limit, and at most 1 GiB, which is written at up to 16 MiB every 5 s. Its effect on latency was not measured.
