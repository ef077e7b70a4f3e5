# Concurrent promotions split transaction (open)

**Found by** a model-written tester of the fixes: `concurrent_promotions_split_transaction`. Release 0.4 fails there too.

**Symptom.** Two requests promote one fork at once, as after a timeout, and the parent gets a conflicting record. Both answer `partial`, and the parent has a part of a transaction.

**Cause,** by reading. The second request fences the first after its first partition, and reports without finishing.

**Fix to try.** Finish the pending transactions after that fence, or answer `incomplete`. It was not built.
