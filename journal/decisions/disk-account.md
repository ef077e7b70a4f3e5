# One disk account for entries, snapshots and the WAL

## Problem

Only leaders looked at the free space. A follower took entries and snapshots until a write failed, which caused three outages:

- It passed its `disk_limit_mb`.
- On a volume that other programs had shrunk, a catch-up filled the WAL, and the segments of those entries then had no space.
- After an outage of the object store, it had no space for the checkpoint that records the uploads, so it never evicted.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A preallocated file that is deleted in an emergency | It also resists other programs. But the writes that wait take the space first, and 60 test nodes on one host would allocate 60 GB. |
| Count every write and deletion in the disk layer | Exact, but it must be right in every path and after a crash, and it refuses a segment whose entries are already in the WAL. |
| Any full replica stops its shards | One small disk then refuses three times its share of production. |
| A follower stops before a reserve, and falls behind | Chosen. Whatever it has accepted can still be written. |

## Design

Each measurement gives the shard host a *credit*: the free bytes above the reserve. A follower charges each entry twice, for the WAL and the segment,
so a burst between two measurements cannot pass the reserve.

- **Entries.** Without credit, a follower drops appends until a heartbeat response has said so. The leader then suspends it, as after a write failure,
  unless the quorum needs it. A failure of a second node therefore costs a catch-up, and not the shard.
- **A leader with little space suspends nobody.** It refuses appends instead. Equal disks fill at about the same time, and a follower that kept in sync
  receives the deletions at once. Otherwise it learns of them from a checkpoint, up to 15 s later.
- **Snapshots** are admitted before their copy, by what they add to the replica. One that adds nothing may use the reserve, which is how uploads get recorded.
  A replica whose snapshot does not fit reports low space, so that its leader takes the checkpoints that show a deletion.
  An interrupted copy's chunks that have since been uploaded are freed, since they would use up that reserve.
- **The WAL** follows the present limit, and not the volume's size at the start.

The periodic pass that frees deleted chunks stays, since other programs can take the reserve. A follower whose chunks are only uploaded then releases [a preallocated file](../bugs/resources/pins-block-production.md#a-follower-without-its-reserve), which was added later.

## What failed

- With a reserve of 1% below the leaders' 2%, the store's scenario failed on a volume of 4 MiB: one new WAL file was larger than the reserve.
- With 3% below a threshold of 4%, that passed, but production was refused in `stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows`, whose disk gets 97.9% full.
  A pin budget of 15% instead of 13% did not help. Hence one threshold, and the rule for leaders with little space.

## Results

The scenarios are in `capacity/disk_account.rs`. One run each, on real processes:

| Case | Now |
| --- | --- |
| 360 MB for a follower with `disk_limit_mb=128` | It uses 121 MiB. |
| A volume of 120 MiB fills during an outage of the store | The follower is in sync, with 100 MiB free, 10 s after the store's return. |
| Others leave 100 MiB of 1,024, and 270 MB are appended and deleted | The follower is in sync, and no longer full. Its WAL has 53 MiB. |

The script of the last case first still ended with an exhausted pin budget. That was its own mistake: it put the other program's file into `data_dir`, where the file counts as used,
so at most 10% of the limit could be free. With that file beside `data_dir`, the cluster becomes healthy, while release 0.3 stays full with 109 MiB of WAL (one run each).
