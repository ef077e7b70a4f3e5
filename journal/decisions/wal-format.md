# WAL format and write path

## Problem

Each production append waits for one WAL sync. Recovery must also tell a torn tail, which is
harmless, from damage to a synced record, which makes the replica suspect. That includes the last
record, where a checksum for each record gives the same symptom for both.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Torn or corrupt | A checksum for each record | Cannot decide for the last record. Not measured. |
| | A second write that marks the commit as synced | Decides, but adds a write or a sync to each commit. Not measured. |
| | A checksum and a commit tag in each sector (chosen) | One write and one sync; 3.9% overhead. A torn commit always contains an intact old sector. |
| Leftovers of a torn commit | Zero the tail at startup | Destroys the evidence of corruption, and slows startup. Not measured. |
| | A random nonce in the tag (chosen) | Recovery writes nothing. With a constant nonce, the test that joins two torn attempts fails. |
| File order | Numbers in file names, recycling by rename | Misses the loss of the oldest or newest file. Not measured. |
| | A manifest (chosen) | Detects any missing file. Costs two background syncs for each recycling. |
| Startup | Zero-fill full-size files first | 60 nodes with three 64 MiB files write 12 GB. Not measured. |
| | Files that grow from 1 MiB (chosen) | Open to first sync: 7 and 11 ms in two runs of one WAL. |

Checkpoint files use the same commits, so they get the same distinction from the same code.

## Latency against the roofline

`cargo run --release -p forklog-storage --example measure_latency -- DIRECTORY`, on a 32-core
virtual machine with ext4, shared with compilers (load average 10 to 12). One record is in flight.
Raw is a direct write and `fdatasync` on one thread to a written file, with no copy or checksum. The
WAL figure is from `append` to `wait_for_sync` on another thread, with 16 MiB files being recycled.
Three alternating 1 s runs, in microseconds:

| Record (raw write) | Raw p50 | WAL p50 | Raw p99 | WAL p99 |
| --- | --- | --- | --- | --- |
| 1,000 B (4 KiB) | 127, 198, 158 | 260, 332, 242 | 385, 2827, 403 | 596, 1948, 3100 |
| 60,000 B (64 KiB) | 276, 182, 162 | 358, 377, 302 | 4213, 438, 455 | 4016, 762, 767 |
| 1,000,000 B (1 MiB) | 479, 588, 475 | 1206, 1351, 1024 | 1009, 1176, 962 | 2257, 2237, 2027 |

Small commits are 0.08 to 0.2 ms above the roofline at p50, and 1 MB commits 0.55 to 0.76 ms. The
difference was not broken down. It includes two thread wake-ups, the copy and checksums, and
manifest syncs. Other load on the machine dominates p99.

## Test sensitivity

All crash tests passed at their first run, so their sensitivity was checked on a copy with three
faults: no sync in WAL recovery, no sync in checkpoint recovery, and a constant nonce. Three tests
failed, one for each.
