# Promotion

**Problem.** Append a fork's records to its parent exactly once, unless the parent has a conflicting record
before them. Bolt's promote replaces the parent, and blocks the parent's readers while a promotable fork exists
(second-hand). Here the parent never waits, and may take appends without pause.

## Closing the gap between the check and the append

| Option | Assessment |
| --- | --- |
| Scan, then append at an expected offset, and repeat | A busy parent should always have uncommitted entries, so that the offset is never the expected one. That was the guess. Emulated by restarting whenever such an entry exists, the scenario with five appends in flight still passed, in 8.3 s of wall time against 3.3 s: one producer's commits leave gaps. Nothing promises such a gap with many producers (not measured). |
| Check the remaining records in apply | Decompression on every replica's replication thread, and a disk read after a restart. Not measured. |
| Hold the parent's appends during the last step | Blocks production. Not measured. |
| Keep key hashes of recent appends | A cost for every production append. Not measured. |
| Follow the leader's uncommitted entries | Chosen. |

The scan reads committed records, then the Raft entries after them, on the fork threads. When one call on the
replication thread finds at most 64 entries with at most 256 records for the parent left, it examines them and proposes.
By Raft's log matching, the entry commits after exactly those entries or not at all. A matching key in an
uncommitted entry may be a retry that apply refuses, so it only restarts the committed scan, which names real offsets.

Proposals that are staged but have no index yet are examined in that last call only: a leadership transfer can
discard them, and their indexes are then used again in the same term.

`unchanged` does use an expected offset, since it must fail on any append.

## Exactly once, without a coordinator's state

The shard stores each promotion with the fork's tail: the own offset reached, and the range in the parent. Apply
refuses an entry that does not start at that offset. So any node can repeat a request, and a dry run reads the exact
state. A record in the catalog would have needed a commit for each step and a task to resume it (not built).

A request works for 6 s, below the clients' timeouts. Leaders remember how far each scan got, which stays true
for ever, so repeating the request finishes a scan of any length.

All partitions are checked first, and then the first goes alone. Two rivals with the same keys would
otherwise each win some partitions.

## Batches

The records are put into new batches of 64 KiB without a producer ID. The fork's producer can also write to
the parent, so its sequences mean nothing there. And 100,000 batches of one record would each be work in apply.

## One entry, or several

The first version sent a partition's records in the one entry that promotes them, expecting 3 MB to cost about
5 ms. It cost about 35 ms, since three nodes share the disk and production's group commits wait behind it. The runs
are the last row of [the measurements](../measurements/earlier-continuous-forks.md#measurements).

| Option | Production p99 with promotions, and without | p99.9 with |
| --- | --- | --- |
| One entry (`5afaba9`, release build) | 8.4 to 17.4 ms; 4.2 to 4.5 ms | 37 to 40 ms |
| Entries of 64 KiB ahead, each through fork admission (`dev` build). Chosen. | 6.0 to 7.5 ms; 5.0 to 7.4 ms | 9 to 27 ms |
| The same, with the staged batches in the checkpoint | Not measured: an unpaced write of megabytes, and state that needs an expiry. | |

Staged batches are slices of entries in the write cache, and a checkpoint discards them on every replica at the same
index. So they need no format and no expiry. They delay a checkpoint while memory is ample. After two discards the
records go in one entry, so a promotion still finishes in a shard that checkpoints very often.

## Can the checks fail?

Each bug was planted in the server of `5afaba9`. The first column of results is simulator seeds 0 to 17 with the
history checker. The second is the first failing seed of the state machines' model, which has no server code.

| Bug | Seeds that fail | Model | Scenario that fails |
| --- | --- | --- | --- |
| The last step ignores uncommitted entries | 4 | | Two |
| It ignores those of a continuous parent's ancestors | 0 of 150 | | One that was added for it, and run on `e8abaf7` |
| Apply accepts a promotion twice | 3 | 3 | |
| Apply ignores the expected offset of `unchanged` | 0; 3 of 150 | 8 | |
| The fork receives its promoted records back | 18 | 5 | |
| Promotions are not in the checkpoint | 11 | 3 | |
| A seen record counts as a conflict | 10 | | |
| An earlier promotion counts as a conflict | 4 | | |
| A lost answer is reported as not promoted | 0 of 150 | | The power loss |
| A dry run appends | 8 | | |
| Headers are lost | 18 | | |
| A retry on a continuous fork gets the tail's own offset | 17 | 1 | |
| The end ignores continuous ancestors | 12 | 1 | |
| Pins end at the fork point | 5 | 1 | |
| A dropped continuous ancestor is not pinned | 10 | 1 | |
| Pins ignore the shift of a start | 0 | 1 | |
| Later runs are not in the checkpoint | 15 | 1 | |
| Readers watch only the fork's own log | 12 | | |
| Sessions ignore the change flag | 0 | | The fetch after an acknowledgement |

An empty cell was not run. With no bug planted, 7 of seeds 0 to 2,099 timed out, none with a violation. In the four that
were traced, nodes had been removed, and the clients kept dialing them for 5 s each, also in the final checks. The clients now forget
such a node once the faults have ended. All 2,100 seeds then passed, with 83,345 answered promotion requests.

## Different partitioners

`keys` scanned only the parent's partition with the fork's index. With CRC32 on one side and Murmur2 on the other, both
client defaults, it reported no conflict for a key that both had written. Tests had used one partitioner or explicit partitions.

| Option | Result |
| --- | --- |
| Document it | Done first (bf05f94). The result under defaults stayed wrong. |
| Refuse if the fork's keys fit only one partitioner and the parent's only the other | Not measured. One key in an explicit partition fits a partitioner once in N partitions. So this either refuses forks that share no key with the parent, or needs many keys and misses small forks. |
| Search the partition that the other partitioner selects | Chosen. A conflict is always a record of the parent with one of the fork's keys, at or after the fork point. |

The leaders return the pending keys with their check, and the coordinator regroups them, so each partition gets one more scan at
most. Its cost is not measured, and forks with the parent's partitioner pay it too. The same search covers a parent that has gained partitions.

It is not atomic with the appends, which are in other shards, so it misses a record that arrives later in the request. It also misses
explicit and custom partitions, empty keys, and trimmed records of a partition from which the fork inherited nothing.
All partitions are [searched now](../bugs/promotion/promotion-misses-key-conflicts.md).

### A conflict in another partition during the request

A sweep of the conflicting write over the request, in steps of 1 ms, reproduced the miss: the write was acknowledged, a later read did not show the fork's record
yet, and the report said `promoted`.

| Option | Assessment |
| --- | --- |
| Make the search atomic with the appends | They are in different shards. The other shard would have to hold back a write, or this one its readers, until the outcome is known. Production would then wait for fork work. |
| Refuse whenever the parent's keys show another partitioner | Atomic, but the Python package could never promote beside a librdkafka producer on its defaults, even without a shared key. Not measured. |
| Append each record where the parent's partitioner puts its key | Atomic, but it needs to know that partitioner, and the record of a promotion is in the tail's shard. Not built. |
| Search again before each round of appends, and once after them | Chosen. |

Each repetition resumes where the last one ended. A write that precedes the last round refuses the appends. A later one cannot, and the final search
makes the status `refused` with those partitions `promoted`. That search cannot tell whether the write preceded the append, so it reports both cases.
That status [has since been split](../bugs/promotion/promotion-misses-key-conflicts.md).
