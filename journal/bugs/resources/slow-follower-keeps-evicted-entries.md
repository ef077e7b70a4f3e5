# One follower's slow link took the leaders above their memory limit

**Found by** a model-written tester. It was a regression from [the send window](../replication/saturated-links.md), and in no release.

**Symptom.** Three nodes of 256 MiB took 100 MB/s in 12 shards, and one node's inbound link dropped to 10 Mbit/s. Within 20 s the two healthy nodes reached 560 and 509 MiB, against 199 and 216 MiB without the fault.

**Cause.** A voter that waits for its link kept its full window of 256 appends in each shard, for 16 election timeouts after it was last caught up. Those appends waited in the send window's queue,
and kept their entries in memory after the write cache had evicted them.

**Fix.** A lagging voter loses its full window as soon as the leader's log evicts an entry that it lacks, and the shard's queued appends for it are discarded. It then catches up like any other replica, from a snapshot.
So a queue shares its entries with the write cache, apart from the catch-up window of 8 appends for each shard, and from what a follower that is in sync lacks.

**Rejected,** by reasoning: a limit on the queue's bytes. In an overload, most queued entries are uncommitted and cost no further memory. They would fill the limit, and take the full window from voters that a failover needs.

**Test.** `appends_for_a_slow_follower_are_discarded_when_the_log_evicts_their_entries`. The tester's script measured 327 and 334 MiB without the fix, and at most 237 MiB in two runs with it.
With a limit on pending records for each partition, so that the slow node's partitions did not stop the producer, it measured 373 and 231 MiB. Both builds acknowledged 67 to 79 MB/s during the fault.

**Cost.** Such a voter needs a snapshot, where it could have received the queued appends if its link had recovered within those 16 election timeouts.
