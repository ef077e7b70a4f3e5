# Writing large batches once

## Problem

Every byte went to the WAL and then to a segment. Three replicas on one disk need 1.8 GB/s for 300 MB/s of
ingest, and the disk gives 1.1 to 2.3. Delivery p99 at that rate was seconds.

## Roofline

One 37 KB batch of `ingest`, over three replicas and one consumer. The last column estimates cores at 300 MB/s
from 1.3 GB/s for both ends of loopback TCP, 10 GB/s for a copy and 30 GB/s for a checksum.

| Stage | Copies | Checksums | System calls and wake-ups | Bytes to disk | Cores |
| --- | --- | --- | --- | --- | --- |
| Leader receives and validates | Socket; into the entry | 1 | Reads; wakes the host | | 0.15 |
| Replication, one round trip | 2 x both sockets; 2 into entries | | One write for each peer and frame | | 0.5 |
| Blob commit, three times | 3 | 3 | Wakes the blob thread; a write and a sync for the group | 3x, and the inode | 0.12 |
| WAL commit, three times | | | Wakes the host; one durable write for the group | About 100 B each | |
| Delivery | Socket | | Wakes the connection; one write | | 0.12 |
| Segment, three times | 3, for the block checksum | 3 | About 15 blocking calls and 3 syncs for each segment | The index | 0.12 |

That is 1.0 core and 900 MB/s. The latency floor is half of the linger time, 5 ms, and two syncs in a row of about
1.5 and 0.5 ms. Measured are 2.7 cores, 945 MB/s and a p50 of 11 ms. Copies and checksums were 17% of a profile,
and task switches and wake-ups about 30%. So CPU hardly falls with the rate: 150 MB/s takes 2.3 cores, and 400 take 3.2.

## Options

| Option | Assessment |
| --- | --- |
| Every byte twice, until `8225d22` | Below. `cd55880` replaces it for large batches at high rates. |
| Reflink WAL extents into segments | ext4 has no reflink. Not measured. |
| A data file for each shard, which becomes the segment | One group commit would sync 20 files. Not measured. |
| An extent for each shard in one file | One sync, and sequential replay, but 24,000 writes a second. Not measured. |
| Keep WAL files as the data | One sync, but a kept file cannot be recycled, and zero-filling a new one is the second write. Not measured. |
| Shared blob files, synced before the WAL commit (chosen) | One sequential stream. A blob is never torn, so the WAL's format and its rule for torn tails stay. |
| The same, synced beside the WAL commit | Saves a sync, but a bad checksum in the last blobs could be torn or corrupt. Not measured. |

A segment keeps its logical bytes, and a local map says which batches are blobs. So repair, snapshots and the
checksums did not change, and each replica chooses alone.

A blob file is removed by reference counts in memory, which a scan of the segments rebuilds after a start. A
hard link for each segment would let the kernel count, but a copy without `-H` would multiply the data.

## Each change's gain

Three nodes and the generator on a noisy 8-core machine, at `960e3c6`: three runs of 6 s, in turns.

| Rate, MB/s | Variant | Delivery p99, ms | Server cores | Written, MB/s |
| --- | --- | --- | --- | --- |
| 300 | Twice | 2,785, 4,065, 5,751 | Falls behind | 1,055 to 1,653 |
| 300 | Once, segments of 3.8 MB | 71, 38, 120 | 3.24, 3.37, 3.25 | 940 to 951 |
| 300 | Once, segments sized by the active shards (9 MB) | 1,814, 36, 26 | 3.33, 2.99, 2.94 | 944 to 1,148 |
| 300 | The same without huge pages for the blob buffer | 27, 43, 68 | 2.94, 3.11, 2.95 | 925 to 948 |
| 150 | Twice | 516, 398, 3,318 | 2.88, 2.67, 2.07 | 919 to 1,109 |
| 150 | Once | 23, 21, 42 | 2.90, 2.87, 2.87 | 497 to 514 |

The 1,814 ms was the first run on a new machine. Larger segments save about 0.3 cores. The gain of huge pages for
the 2 MiB buffer is within the noise.

## Costs

- **A sync more.** On a quiet 32-core machine at 150 MB/s, p50 is 9.9 ms against the baseline's 8.9.
- **Cold reads.** A block of three 37 KB batches takes three reads. Replay took 2.9 server cores for 452 to 571 MB/s
  from blobs, and 2.2 to 2.4 cores for 276 to 604 MB/s from plain segments.

Replay sizes the hardware, and a node at the real 25 MB/s can afford the second write. So blobs start at
100 MB/s a node, and never hold a fork's batches. Small batches are always written twice.

## The limit that remains

On the quiet machine, 400 MB/s held for 10 s with a p99 of 22 to 30 ms, yet 300 MB/s for 15 s gave 473 to 672 ms.
That looked like one stall, or a change of leader. It was neither: the logs were empty, and the device never paused for
80 ms. In three runs of 23 s, p99 was 16 to 18 ms for the first 13 s, or 12 GB. One run then stayed there, and two
fell seconds behind. `dd` of 17 GB averaged 2.3 GB/s once and 1.1 to 1.2 GB/s twice, though not in the same turns.
So the virtual disk probably slows down once its host's cache is full. Longer runs need another disk.

## Whether blobs still earn their code

An object store does not remove the second local write. `forklog bench --profile ingest` at `b159c72`, before its last rebase, on a quiet 32-core host with one disk:
three alternating runs of 10 s, with the default `blob_min_rate_mb_s` and with one that is never reached.

| Rate, MB/s | Delivery p99 with blobs, ms | Without | Server cores with | Without |
| --- | --- | --- | --- | --- |
| 150 | 15.6, 16.5, 16.3 | 16.0, 22.8, 20.9 | 2.1, 2.2, 2.2 | 2.3, 2.5, 2.4 |
| 300 | 19.9, 21.9, 34.0 | 2,763, 8,303, 6,246 | 3.1, 3.2, 3.1 | Falls behind |

So they stay. They do nothing at the real 25 MB/s a node, but this disk cannot take 300 MB/s without them, and their readers must stay in any case for stored data.

## What the simulator found

- After a topic's deletion, its unsealed blobs kept their files until the next checkpoint, up to 10 minutes. 122 of
  300 seeds failed. A deletion now makes a checkpoint due.
- A replica with a flipped bit in a blob voted, in 1 of 120 seeds. The first guess was that the blob had been sealed.
  In fact a full WAL file had made the replica copy the entry forward, so it had lost nothing.
