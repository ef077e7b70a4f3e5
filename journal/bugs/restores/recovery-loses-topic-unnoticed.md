# A consumer skipped records of a topic that a forced recovery had lost

**Found by** a model-written tester. Release 0.4 has it too.

**Symptom.** The survivor had missed a topic's creation, so the topic was created again after the recovery. A running librdkafka consumer with its own assignment read only the last two of five new records.

**Cause.** A topic that is created after a [restore](consumer-keeps-offset-across-restore.md) treats the epochs of the skipped log IDs as those of a lost predecessor. The recovery of the controller skips IDs too, but did not record that in `last_skipped_id`.

**Fix.** `RecoverController` and `SkipUsedIds` record it, at protocol version 7.

**Test.** `test_consumer_skips_no_record_of_a_topic_that_the_survivor_lacks` read `new-3` and `new-4` without the fix.

**Cost.** None on the path of appends. As after a restore, an offset that a program commits to a later topic with the epoch of an earlier log [counts as lost](parent-epoch-lowers-fork-offset.md), so its group repeats records.
A model-written tester showed that (`recovery_lowers_offset_with_older_epoch`). The fix stays, since the bug skipped records.
