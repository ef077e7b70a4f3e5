# A flood of large batches passed the memory limit

**Found by** `test_flood_of_large_batches`, which failed in some runs of CI: 30 batches of 15 MB at once, on three nodes of 256 MiB.

**Cause.** A node has five to eight short-lived copies of such a batch, in requests, frames and write buffers. The write cache
[made room for four](../../decisions/memory-limit.md#copies-of-large-batches), but only by evicting flushed entries, and in a flood all entries are unflushed.
Those could take 120% of the cache's budget on a leader, and 150% on a follower.

**Fix.** Both limits are lowered by four times the size of the entry that arrives, to 75% at least. That is above the 70% at which appends
to forks wait, so forks cannot starve a large append of production. Entries below 2 MiB change nothing.

| Version | Highest peak of the three nodes in each run, in MiB | Runs above 256 |
| --- | --- | --- |
| Release 0.4 | 244 to 268 | 5 of 14 |
| The leader's limit only, 80% at least | 224 to 252 | 0 of 8 |
| The leader's limit only, 75% at least | 209 to 258 | 1 of 26 |
| Both limits | 209 to 245 | 0 of 20 |

The host was busy in all runs, and most of all in the last series. With the leader's limit alone, a node whose flush lagged still took the other leaders' entries.

**Test.** `test_flood_of_large_batches`, unchanged. The copies themselves are still not reserved.

**Cost.** On a node of 256 MiB, a large append waits for a flush earlier. Its throughput is not measured.
