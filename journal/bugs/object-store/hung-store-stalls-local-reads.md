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
