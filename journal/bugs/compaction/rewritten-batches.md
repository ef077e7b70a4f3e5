# A pass wrote batches with wrong timestamps for sarama, and above the size limit

**Found by** a model-written tester (`pass_changes_timestamps_for_sarama.py`, `pass_exceeds_batch_limit.py`).

**Symptom.** After a record with the timestamp -1, sarama dated the next ones in the year 58. A zstd batch of 2.5 MB became one of 50 MB, which stopped a link.

**Cause.** A merged batch could start with -1, to which clients add a delta differently. zstd's default window of 2 MiB missed the repetitions that the producer's level had found, and nothing checked the size.

**Fix.** `BatchBuilder::accepts_timestamp` joins a negative timestamp only with equal ones, also for promotions and the producer. zstd uses long-distance matching above 8 MiB of input,
also at a fork point, and the script's batch now has 2.57 MB. A pass that would still write a batch above 16 MiB is refused, and the status names the offset.

Copying the original batch with its overwritten records was rejected: a later pass assumes that the keys of a base are unique, and could purge the tombstone but keep the value.

**Tests.** `a_base_has_no_batch_that_adds_a_delta_to_a_missing_timestamp`, `a_large_zstd_batch_keeps_its_distant_repetitions_compressed`. The refusal has no test.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `a_base_has_no_batch_that_adds_a_delta_to_a_missing_timestamp` with the fix disabled.

**Cost.** A partition with such a record stays uncompacted until its key is overwritten. The time of the compression was not measured.
