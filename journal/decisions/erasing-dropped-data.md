# Erasing dropped data

**Problem.** The manual promised 10 minutes, but a dropped topic's record was in three nodes' segments and WALs after 21. Scenarios that
search every file for a marker then found it in these places:

| Place | Cause | Fix |
| --- | --- | --- |
| Segments | Only whole pages were punched, and a small chunk has none. | Punch exact ranges, in blob files too. |
| WALs | An idle node writes 4 KiB a second, and recycling does not touch a file. | An erasure, below |
| Replay caches | Only eviction removed an entry. | Each entry names its topic or fork, and is punched after its drop. |

Reading the code showed two more: the blobs of retried batches, and old segments that a returning node left to the weekly scrub.

## The WAL

| Option | Result |
| --- | --- |
| Limit every record's age in the WAL | It needs a checkpoint every 5 minutes even without deletions, which doubles the chunks of slow partitions. Not measured. |
| Seal the active file early, in the manifest | Commits would wait for the manifest's three syncs. Not measured. |
| Remove recycled files | The next burst of appends zero-fills new ones, and a full disk may not give the space back. Not measured. |
| **After a deletion, pad the active file, and zero-fill what is not reused** | Chosen. The format is unchanged. |

An erasure starts only if a deleted chunk is newer than the previous erasure, so a week's retention causes one a week. With constant drops
there is one every 4.5 minutes, and slow shards then seal segments that often instead of every 10. A node that reuses all its WAL files
within 90 s zero-fills nothing.

The WAL alone, with 16 MiB files and appends of 1,000 bytes 2 ms apart, had these sync latencies (p50 / p99 in ms, 4 s each). It was a
debug build on a host with a load of about 80 on 32 cores, so a cost below a few milliseconds would not show. A cluster was not measured.

| Before padding | While padding | Before zero-filling | While zero-filling |
| --- | --- | --- | --- |
| 1.4 / 8.4 | 1.4 / 8.6 | 4.9 / 9.4 | 2.8 / 9.4 |
| 4.6 / 8.9 | 4.2 / 9.0 | 1.0 / 7.9 | 1.1 / 6.6 |
| 1.2 / 8.9 | 1.0 / 6.8 | 4.9 / 10.7 | 4.9 / 9.0 |

## The replay cache

Removing each region that has a dropped fork's entry would empty the cache under constant drops (not measured). The owner's ID instead
raises an entry's memory from 44 to 60 bytes. Offset ranges would also cover retention, for at least 12 bytes more, and were left out.

## Faults during an erasure

No seed of the simulator ran for the 270 s that precede an erasure. So its delays are parts of `erasure_deadline_ms`, which three quarters of the seeds
shorten. Peers would repair what an erasure destroys, so `faults_during_erasures_destroy_no_live_record` uses one node.

The eraser first retried a failed sync. It now stops the node, as every other failed sync of the WAL does.
