# Splitting shards

**Problem.** A partition's shard was a formula, copied into every fork's descriptor, and groups hashed over the initial shards. A topic of
2,000 partitions that was created on three nodes had 48 leaders for ever.

## Options

Only the last was built. The others were reasoned about, and not measured.

| Option | Assessment |
| --- | --- |
| Create 480 shards in every cluster | It does nothing for existing clusters. |
| Move any partition into any existing shard | Seal indexes and object directories belong to a shard, so every chunk would be renumbered. The map would need a row for each partition. |
| Each replica clones its state at a split entry | Segments are freed by punching holes, so two shards cannot share a file. Half of the data would be copied locally, and then again by a move, at each of the halvings. The Raft host would have to create a group with a state. |
| The child is an ordinary new group on any nodes, and gets its state through its own log | Chosen. Each record is copied once, and Raft needs one small hook. |

## Decisions within it

- **By partition number.** A shard does not know the topic of a fork's tail, but every log has its partition's number. So one comparison selects
  all logs of a partition, and the map has one row for each split. The cost: 2,000 topics of one partition cannot be separated.
- **Later topics stay.** Otherwise the parent could never again hold a high partition. The freeze records the highest log owner that the shard
  has. A topic above it has no log there, so it needs no second step.
- **State moves as checkpoint entries.** `get_scope` is one exhaustive match over the keys, so new state does not compile until it says where it goes.
- **The freeze stops only clients.** Uploads and the collector go on in the parent. If they remove a chunk that the last export
  lists, its copy fails and the leader takes a new export. Guarding each of those commands would have been a rule that the next feature forgets.
- **The import leaves memory with its checkpoint.** Otherwise a learner could replay it, count as in sync without a single segment, and let a move
  delete the real copies.
- **Pins are listed by shard,** so a pin table from before the split would tell the child that nothing is pinned. The controller refuses that query.
- **Objects are shared.** One holds chunks of several partitions, so copying them would multiply the history by the number of children. A shared
  object that loses its last reference in a shard is only forgotten, like one in a manifest, and the uploader's sweep asks its descendants.
- **A forced recovery starts with one entry that adds the map's splits,** since its survivor can lack any step. A parent without its freeze would acknowledge appends
  that its release deletes. If the child lacks its import and the parent has not released, the recovery
  [reopens the split](../bugs/restores/recovery-empties-split-partitions.md). Otherwise such a child continues empty.
- **Coordinators** count splits in their term, so they load their groups again as after an election.

## What failed

- A partition lost its first 1,991 acknowledged records, in one of two runs with splits, kills and pauses. A release takes several entries, and between
  them a log can be left without its chunks. The parent's retention took those for expired and committed the log's end as its start to the catalog, which
  the child applied. Retention now skips a log from its freeze.
- A child whose survivor lacked the import coordinated no group, for ever. Only pending splits had been reconciled.
- A silent node prolonged a freeze by 2 to 3 s. Copies and the last catalog entry waited for their calls' timeouts, and a new leader of the child
  waited 1 s after it had found the parent without a leader. Those calls now end when the node is reported down.
- On an overloaded host, freezes took up to 5 s, and a synchronous commit of librdkafka failed with `NOT_COORDINATOR`. The parent refused it at once, while
  FindCoordinator still named the parent. The refusal now waits for the release.
- Ranges of the groups' FNV-1a hash put `group-0` to `group-39` on 6 of 9 nodes: its high bits hardly depend on the last bytes. The hash is now mixed first.
- After growth to 9 nodes, one led 6 partitions and two led 3. Its followers were all at the mean, so no single transfer helped. Leaderships now pass along chains.
- With `segment_size_kb`, the write cache is sized for the initial replicas. Fourteen shards that were each below their checkpoint interval filled it
  for good (simulator seed 15 with `--faults Split`). The interval is now capped by the cache.

## Growth under load

```sh
PYTHONPATH=tests python benchmarks/measure_growth.py --phase-s 65 --object-store -- --ingest-mb-s 5 --producers 32
```

Three nodes grew to 60 on 32 cores, with 2,000 partitions and 500 MB of history. No run had an error or a wrong record. The build also had a planner that limits each node to about four Raft peers.

| Run | Duration, s | Partitions that a node leads; the mean is 33.4 | Worst p99 of 5 s, ms | Slowest delivery, ms |
| --- | --- | --- | --- | --- |
| 1 | 39 | 32 to 37 | 345 | 660 |
| 2 | 43 | 28 to 37 | 369 | 848 |
| 3 | 63 | Not read before the load deleted its topic | 328 | 822 |

p99 then stayed near 195 ms, as it did after ordinary moves before this change. The built-in producer found each partition's new leader by a failure of its
own, which held its backoff at 200 ms. It now applies new metadata to idle partitions. The table was not measured again.

With few peers and partition blocks, one run at 0.3 MB/s ended with 31 to 36 led partitions on each node, and 4 to 6 peers. Its host was overloaded, so it shows no latency.
On that host, the splits of three busy nodes once made no progress for 60 s, while all three counted as slow and their leaderships kept moving.
Each new leader of a child starts its rounds again, at the lowest priority. So the likely cause is that [the slow nodes displaced each other](slow-nodes.md#measurements) every 3 s. That is fixed, but the stall was not reproduced.

Two later faults: a restart could make the import's checkpoint durable before it was evictable, and the split then waited for ever. And a chunk that retention
deleted restarted the copy's rounds, so a split of 15 MB took over 77 s.
