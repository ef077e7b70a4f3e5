# A commit after a restore gave a truncated position the new epoch (partly fixed)

**Found by** a model-written tester: `commit_relabels_truncated_offset`.

**Symptom.** After a restore, a librdkafka consumer with its own assignment committed a record that the restore had lost. Its successor skipped two new records.

**Cause.** The coordinator replaced each committed epoch with the log's current one, so the position passed [validation](consumer-keeps-offset-across-restore.md).

**Fix.** An epoch from before a truncation is stored unchanged. A Java successor then returns to the truncation's end.

**Open.** librdkafka and kafka-python still skip, although they get the old epoch: they do not validate an offset from OffsetFetch when they start. So the original script still fails.
OffsetFetch could return the truncation's end with the current epoch, which needs a query of the partition's shard. That was not built.

**Test.** `test_commit_of_a_lost_record_makes_the_next_consumer_skip_nothing`, an expected failure for those two clients.

**Cost, open.** sarama commits every position with the epoch from OffsetFetch, which can be such an epoch, and its request then equals the one above. It validates nothing itself. A Java consumer
that takes over its group returns to the truncation's end, and repeats records. That is the lesser fault. `test_new_position_with_the_epoch_of_a_restored_offset_repeats_no_record` sends such a commit with
librdkafka, and is an expected failure. sarama itself was not run.
