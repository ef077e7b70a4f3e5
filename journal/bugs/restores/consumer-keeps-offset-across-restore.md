# A consumer with its own assignment skips records after a restore (open)

**Found by** a model-written [review of the manual](../testing/manual-contradictions.md), which only told operators to restart such consumers.

**Symptom.** A librdkafka consumer read offset 0, which was written after the backup. The restored topic got two records, and the consumer received only the second, without an error.

**Cause.** New records reuse the offsets after the backup. A batch's leader epoch identifies its log, which a restore keeps, so `OffsetForLeaderEpoch` finds no truncation.

**Fix to try,** not built. Give each log a new epoch in a restore, and store its end at that time as the end of the earlier epoch. That helps only clients that validate
their positions. A gap in the offsets would help all, but the backup does not show how far the lost log went.

**Test.** `test_assigned_consumer_skips_no_record_after_a_restore` is an expected failure.
