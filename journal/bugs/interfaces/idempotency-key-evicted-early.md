# An idempotency key ended after two minutes

**Found by** the review of the known limits.

**Symptom.** After 65,536 later keys of one caller, a retry that was 125 s old was stored again.

**Cause.** A full table evicted any key that was two minutes old.

**Fix.** It evicts no key within its hour, and the new key gets 429. The proposer sets the entry's expiry time back by 58 minutes,
so apply did not change, and a mixed cluster agrees. In a table with room, a key now lasts 118 minutes.

**Rejected,** unmeasured. Keeping 8 bytes of each evicted key, to refuse its retry, takes 16 MB a table at the old rate.

**Test.** `full_table_evicts_no_key_within_its_lifetime`.

**Cost.** Availability: one caller sustains 18 keyed appends a second in a shard instead of 546, after a burst of 65,536. Several
callers that each reach their limit can leave the others few keys for an hour instead of two minutes.
