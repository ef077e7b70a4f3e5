# Slow commits stalled a large promotion

**Found by** the independent test of the core.

**Symptom.** With a round-trip time of 60 ms between the nodes, every promotion of 7.5 MB in one partition was `incomplete`.

**Cause.** The leader waited for one commit for each 64 KiB. That passed the request's 6 s, and the next request started at the first batch.

**Fix.** If the last commit's duration shows that staging would take over a third of the remaining time, the leader doubles the batches in flight, up to 1 MiB.
With fast commits it stages as before. A begun staging now also [outlasts its request](../../decisions/promotion-jobs.md) by up to 60 s.

The first version also doubled where bandwidth was the limit. Its independent test measured production's appends at 500 ms instead of 16 ms on links of 2 MB/s.
The depth now falls whenever a group takes over 1.5 times as long as the fastest.

**Tests.** `large_partition_is_promoted_although_commits_are_slow` and `promotion_queues_few_bytes_on_a_link_of_low_bandwidth`.

**Cost.** While commits are slow, an append of production can wait behind 1 MiB instead of 64 KiB; not measured.
