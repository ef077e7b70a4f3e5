# A hung store stalled reads of local records

**Found by** the independent tests of the object store, of replay nodes and of the known bugs. While the store hung, local reads took 10 s
beside readers of evicted records, a consumer's local partition waited for its evicted one, and a replay node served no cache miss at all.

**Cause.** A read held a shared permit while it waited for the store: response memory, a scan step, a cache fill or a
promotion's turn. A fetch also awaited all its reads.

**Fix.** A read that may need the store gives up its permit after 250 ms, and goes on into the cache. It is then repeated under a new permit.
A fetch answers without such a partition, which gets a retriable error once the read is 2 s old and the fetch has nothing else to send.
A promotion that may need the store first takes one of half as many permits.

**Rejected.** A separate budget for reads of the store needs to know beforehand which reads those are. A replay node does not, and would queue
local reads there. Failing early at the store's client refuses reads of a store that is only slow.

**Not covered.** A search or fetch that starts behind many new reads of evicted records still waits 250 ms for each eight scans or each budget's worth of
fetches. The comparison of a producer's resend with an evicted batch reads the store.

**Tests.** `object_store::stalls`. **Cost:** no format or protocol change. A delayed read is done twice, the second time from the block cache. Not measured.

## It came back after a restart

The reproduction later showed its 10 s stall in one of two runs. Two guesses were wrong: the new budget for large responses, and the queue of 250 ms waits, which costs 1.5 s at most.

**Cause.** A fetch took a read for local if the shard listed a local copy. That list is not stored, so a restarted replica lists the evicted chunks of each segment that it still has,
until the store confirms their objects again. If the store hung before that, the read fell back to it and kept its response memory. The repetition of a delayed read could do the same.

**Fix.** The node counts its slow reads of the store. While there is one, any slow read of an uploaded chunk is delayed, and a repetition gives up its memory.
With the store hung from the restart on, the reproduction took 10.1 s before and 1.4 s after, in one run each.

**Rejected, not measured.** Delaying every slow read of an uploaded chunk would lift the memory bound whenever the disk is slow. A flag that the fallback sets misses the readers that share its read of a block.
