# A retry with `expected_offset` was stored twice after partitions were added

**Found by** the independent test of the interfaces.

**Symptom.** The request named no partition. Its key selected a new one, which also ended at offset 0.

**Cause.** Only an idempotency key is looked up and fenced in the partitions of earlier counts.

**Fix.** Once a topic has gained partitions, such a request gets 409, which tells the caller to name the partition or to send a key.
It is 409 and not 400, since an earlier attempt can be stored. Checking the earlier partitions' ends instead would miss an attempt
in flight, and counts are kept for only an hour.

**Test.** `test_expected_offset_needs_a_partition_after_the_topic_has_grown`.

**Cost.** Programs that append in that way to such a topic must change.
