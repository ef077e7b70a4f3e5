# Uploading history

## Problem

A node held 6.5 TB for each day of retention and needed 15 TB with pins. Filling one took 27 hours, and each miss of a
replay node read production's disks. `8e21cf0` adds an object store behind the synced local log. Other entries cover
[metadata](object-metadata.md), [deletion](object-deletion.md), [reads](object-reads.md), [ownership](prefix-ownership.md)
and [catch-up](catch-up.md).

## Decisions

| Question | Chosen | Alternatives, none measured |
| --- | --- | --- |
| Who uploads | The leader plans each object and asks a follower that is in sync, then the other, then itself. | A follower that elects itself needs a lease, and stalls the shard while its credentials are expired. The leader's link already sends each byte six times. |
| What an object holds | Consecutive chunks of one log, 24 MiB or 30 s. Small logs share one for each topic, and tails one for each shard. | Whole segments mix retentions and forks. One object for each chunk is 190 to 750 PUT a second. |
| Verification | The uploader reads the object back. Each replica asks for its length before it evicts. | The signed SHA-256 alone saves a third of a node's inbound bytes, but not every S3 server checks it, and a directory has none. |
| Eviction | Local and not stored. A read tries the segment and then the object; a restart evicts again. | A committed flag would be wrong for a replica that cannot reach the store, and for one that came from a snapshot. |
| Its unit | A chunk, by punching holes | With whole segments, one topic's `local.retention.ms` would hold every other topic of its shard. |
| The default of `local.retention.ms` | 1 hour | Kafka's -2 would keep each disk 75% full, and no chunk would be folded. |
| Filters for search | Built again at the upload, on the fork threads, and stored in the chunk's header | Only the former leader has the summary file. |

## Cost

`measure_object_store.py uploads` at `b159c72`, before its last rebase: three nodes at 75 MB/s in all, on a quiet 32-core host that also ran the generator, MinIO with its
data in memory, and the proxy. Three pairs of 25 s, alternating.

| | Without | With uploads |
| --- | --- | --- |
| Delivery p50, ms | 3.39, 3.15, 3.36 | 3.33, 3.02, 3.12 |
| Delivery p99, ms | 7.87, 7.69, 8.17 | 9.31, 8.50, 8.34 |
| Server cores | 6.03, 5.91, 5.97 | 6.53, 6.26, 6.23 |

The p99 ratios are 1.18, 1.10 and 1.02, so the goal of 1.05 is missed in two. Whether the cause is the upload's disk reads or
the shared host was not separated. Uploading from the write cache would avoid those reads; it is not built. Objects averaged 21 MB, which gives
350 requests a second at 1.5 GB/s, 70 of them PUT. Reading `owner` in each upload (`16c2203`) makes it 420.

## What was checked

| Assumption | Source | Consequence |
| --- | --- | --- |
| `If-None-Match: *` fails with 412 if the key exists, and with 409 in a race | S3's reference of PutObject | The crate maps the first to `AlreadyExists` and retries the second. Keys include the cluster's random ID in case a server ignores the header. |
| A missing key is 403, not 404, without `s3:ListBucket` | S3's reference of HeadObject, and the support articles on it | `server --check` lists, also for a replay node. |
| A prefix takes at least 3,500 writes and 5,500 reads a second, and answers 503 while it scales | S3's performance guidelines | Each shard has its own directory. |
| The crate retries 5xx, 429 and 408, and an unconditional PUT also after a timeout | `client/retry.rs` and `aws/mod.rs` of `object_store` 0.14.3 | A retry repeats the same key and bytes. It is limited to 3 in 3 s. |
| It hashes a payload without yielding | `aws/client.rs` | Writes run on two threads of their own. |
| It reads `AWS_*` variables and no profile, and falls back to the instance's role | `aws/builder.rs` | Documented. Every test sets a loopback endpoint and credentials. |
| Its directory store does not sync by default | `local.rs` | `with_fsync` is set. |

Nothing was run against S3 itself, and the prices in the documentation are assumptions.

## Planted bugs

Each was enabled by a variable in a scratch copy of `e4184a4`, before its last rebase. Without one, all 22 scenarios passed.

| Bug | Failed scenarios | Failed seeds of 0 to 11 |
| --- | --- | --- |
| The uploader evicts after its attempt, whatever the result | 6 | 2 |
| It evicts after the verification, before the commit | 3 | 0: a peer repairs the one copy, so only `nothing_is_evicted_before_the_upload_is_committed` sees the missing commit |
| An object is deleted with its first chunk, although a pin holds another | 1 | 5 |
| The sweep ignores manifests | 3 | 4 |

Of the first 150 seeds, 7 ended with objects in the store. Six had restored the whole cluster, which then rightly deleted nothing; such runs now
claim the prefix. The seventh had large clock jumps, so an entry that is queued in the future is now dated again; that seed was not run again. With replay nodes added, 546 of
548 seeds passed, and none leaked. The two others violated promises about reused names.

## The soak

2.5% of [its](../measurements/earlier-object-store.md#measurements) tasks failed. The errors were `NotLeaderOrFollower` for an idle poll, replays so slow that retention passed the records with which the generator compares them, and the end of the run.
The host's load average was 35 to 95. Two runs of 4 minutes with a release build, two faults and no idle forks finished all 1,917 tasks, with and without a store. So the cause is open.
