# The first batch of an epoch waited for the object store

**Found by** the independent test of the core. The [comparison with stored batches](../producers/new-epoch-resend-stored-twice.md) caused it.

**Cause.** It read the producer's earlier batches also after their eviction, so an outage of the store failed each retry.

**Fix.** The read of an evicted batch gets 1 s, or half of the request's remaining time if that is less. If it fails, the batch is compared only by the
fingerprints of its first and last record, like a deleted one. The first fix did not read at all, and so missed a resend while the store was healthy.

**Test.** `test_first_batch_of_an_epoch_needs_no_evicted_record`.

**Cost.** That wait. While the store is down or slow, a resent middle part of an evicted batch is not recognized. No stock client was shown to send one.
