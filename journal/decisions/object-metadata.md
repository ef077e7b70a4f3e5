# Metadata of uploaded history

## Problem

A chunk takes 65 bytes of heap, and 89 with an object's location. Seven days of a full-scale node are 5.4 million chunks in
segments of 32 MiB: 480 MB and a snapshot of over 200 MB, computed from one day. The goal is 200 MB, without growth.

## Options

| Option | Assessment |
| --- | --- |
| Merge chunks at the upload | A constant factor of 3. It changes a chunk's identity, which local copies and the caches of replay nodes use. Not measured. |
| One merged chunk of 1 GiB | Its index would have 8,000 blocks and their filters. Not measured. |
| Page the chunk list to the local disk | Snapshots would still grow. Not measured. |
| Manifests (chosen) | 128 old chunks become one entry with their summary, and an object lists them. |

A manifest has the type of a chunk, so retention, pins, fork points and the mirrors of replay nodes work on it unchanged. Only
`logs/src/manifests.rs` expands one. 512 chunks stay resident, which bounds the excess that `retention.bytes` keeps at a quarter.

Two places assumed that a chunk is short or never replaced. The test for postdated records compared a timestamp with the chunk's last
append, and now reads the records. A mirror whose position lay inside a new manifest listed those records twice; that was found by
reading the code, and the property test now has a mirror.

## Results

`measure_metadata uploaded DAYS SEGMENT_MIB`: 24 shards of 4 partitions, 6.5 TB a day, an hour of local copies. One run each, on a host with a load average of 50 to 90.

| History | Heap while running | Resident after a restart | Checkpoints, which are the snapshots | Restart |
| --- | --- | --- | --- | --- |
| 1 day, no store | 69 MB | 88 MB | 29 MB | 0.92 s |
| 1 day | 14 MB | 29 MB | 3.9 MB | 0.09 s |
| 7 days | 19 MB | 36 MB | 7.4 MB | 0.17 s |
| 7 days, segments of 8 MiB | 63 MB | 85 MB | 23 MB | 0.47 s |

So it still grows, by 0.8 MB a day instead of 69. Manifests of manifests would end that, and are not worth their code below a year.
Applying an upload takes 9 µs, and a manifest 70 µs.

The cost without a store is the larger chunk: 69 MB for a day instead of 50. A column of locations beside each page would avoid it, but
every query returns a reference to a whole chunk.
