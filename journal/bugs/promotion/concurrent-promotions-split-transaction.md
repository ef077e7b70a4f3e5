# Concurrent promotions split a transaction

**Found by** a model-written tester of the fixes: `concurrent_promotions_split_transaction`. Release 0.4 fails there too.

**Symptom.** Two requests promoted one fork at once, as after a timeout, and the parent got a conflicting record. Both answered `partial`, and the parent had a part of a transaction.

**Cause.** The second request fenced the first after its first partition, and reported without finishing.

**Fix and cost.** A request [finishes the stored transactions](resumed-promotion-counts-earlier-transaction.md) after its fence.

**Test.** `concurrent_promotions_split_no_transaction`.
