# Retired names and continued offsets

## Problem

A consumer's position is a name, a partition and an offset. Release 0.3 let a name be recreated at once, and had the nodes
[track readers' positions](reused-names.md) to refuse old ones. A node cannot tell an old position from a new seek, so that failed both
ways, without any fault:

- An agent that recreated its fork and sought to the fork point read 20, 0, 20 and 0 records.
- 800 aiokafka consumers with one client ID took a node to 2,700 MiB.
- A librdkafka member that was evicted for an old commit never read again.
- Names shared 4,096 buckets, so after 15,000 drops every new name counted as reused.

## Decision

Remove the ambiguity: a name, a partition and an offset never denote two records. A fork has its parent's offsets, so it retires its
name. A topic can start anywhere, so it continues its offsets. `name.reuse=true` opts out.

| Option | Verdict |
| --- | --- |
| Track positions | Removed, for the reasons above. |
| A short quarantine, or fencing older connections | Positions outlive both. After 330 s without a connection, aiokafka skipped 5 of 8 records. |
| Retire for ever | 2 GB a year at 500 forks a minute. |
| Start a recreated topic at the next multiple of 2^40 | Not measured. It needs no end offsets, but passes JavaScript's exact integers after 8,192 recreations. |
| `OFFSET_OUT_OF_RANGE` below the first offset | A seek to 0 with the policy `latest` read 0 of 8 records. |
| Serve such a fetch from the first offset | Chosen. |

Before the change, a proxy emulated that fetch on release 0.3, with a committed offset of 777, a first offset of 1,000 and the policy `latest`.
Java 4.3.1 with both group protocols and manual assignment, sarama 1.22 and kafkajs each read 24 of 24 records once. Newer releases of sarama,
and franz-go, were not available.

## Commits below the first offset

The first version refused them with `OFFSET_OUT_OF_RANGE`. That was wrong: a running consumer keeps its old position in each partition
without a new record, and commits it automatically. aiokafka raised the error from `getmany`, in a group and with manual assignment.
Such a commit skips nothing, since its fetch is served from the first record, so it is accepted.

## The set of retired names

| Option | Verdict |
| --- | --- |
| A B-tree or hash table of digests, with a checkpoint key for each | Not measured. It takes 2 to 4 times the memory, and a large hash table stalls the controller when it grows. |
| Sorted runs by hour and owner | Not measured. They take 8 bytes a name, but a lookup searches every run. |
| Append-only pages by owner for checkpoints, and 65,536 unsorted buckets for lookups | Chosen. A page's contents leave memory once they are written. |

A loop applied one creation and one drop to a catalog, with 100 owners and a checkpoint every 10,000 drops. The times are medians of
the last 100,000, in the dev profile on a busy 32-core host. The first two rows alternated, three times each.

| Drops | Creation | Drop | Process memory | Checkpoint |
| --- | --- | --- | --- | --- |
| 300,000, with tombstones | 1.9 to 2.2 µs | 4.7 to 5.5 µs | 21 MiB | 285 kB |
| 300,000 | 2.0 to 2.9 µs | 2.9 to 4.4 µs | 20 MiB | 448 kB |
| 5 million | 3.7 µs | 4.6 µs | 93 MiB | 387 kB |
| 14 million, of which 6 million are kept | 3.9 µs | 4.7 µs | 120 MiB | 298 kB |

So a full set adds under 2 µs to a creation, which has 28 µs at 35,000 a second. That rate itself was not measured again.

## Topics of a branch

A private topic is a fork, and a fork's drop is one catalog entry. An append that was validated earlier can still be acknowledged after
it, so the end offsets are final only once each shard refuses appends. None of these options was measured.

| Option | Verdict |
| --- | --- |
| Close the shards before the drop | A refused or interrupted drop leaves a topic that accepts no append. |
| `CloseTopic` | It cancels all watchers of the shard, also production's, and its entry stays for ever. |
| `DropOwners` | It invalidates every descriptor lease in the shard, or must wait 1.7 s for them. |
| `CloseFork` | Chosen. It only refuses appends, and collection removes its entry. |

An application cannot tell a topic that was forked with its branch from a private one, so both are closed and can be recreated.

## What stays

- Under `name.reuse`, a lower leader epoch still marks an old position. Whether a name was reused is now stored exactly, so the
  controller's lookup of an epoch's name is gone. Under a reused name, a grandparent's epoch therefore counts as old.
- Replicas must apply protocol 5 alike, so tombstones are kept until the version rises, and then become retired names. Until then only
  an upgraded leader can refuse a reuse, before it proposes the entry.
- The epoch buckets still keep a name's leader epochs rising.
