# The retry of a stored batch got a final refusal

**Found by** the independent test of the interfaces, for HTTP and `tail_mb`. The code showed the same for Kafka, and for a lowered `max.message.bytes`.

**Cause.** Both limits were checked before the shard could recognize the retry.

**Fix.** A request that a limit refuses asks the shard first, with an entry that cannot append.

- HTTP sends its key with a placeholder record, and an expected offset that no log has. A retry with `expected_offset` gets its 409.
- Kafka sends the batch's header and digest, marked `FirstSequence::RetryOnly`.

A promotion into a fork had the same mistake. It now checks its partitions first, and the quota refuses only pending records, with the status `refused`.

**Tests.** `retry_of_a_stored_batch_gets_its_offset_after_the_quota_is_full`, `retry_of_a_stored_batch_gets_its_offset_after_the_size_limit_is_lowered`,
`repeated_promotion_succeeds_after_it_has_filled_the_quota`.

**Cost.** Such a refusal takes a small Raft entry, and is retriable while the shard is unavailable; not measured. Kafka's lookup needs protocol version 5.

**What remains.** A promotion that was interrupted after some partitions, and has filled the quota, stays partial until the quota has room. Its report shows that.
