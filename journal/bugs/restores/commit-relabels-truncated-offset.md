# A commit after a restore gave a truncated position the new epoch (partly fixed)

**Found by** a model-written tester: `commit_relabels_truncated_offset`.

**Symptom.** After a restore, a librdkafka consumer with its own assignment committed a record that the restore had lost. Its successor skipped two new records.

**Cause.** The coordinator replaced each committed epoch with the log's current one, so the position passed [validation](consumer-keeps-offset-across-restore.md).

**First fix.** An epoch from before a truncation is stored unchanged. That helped only Java, since no other client validates an offset from OffsetFetch. It also caused a regression: sarama commits every position with the epoch
from OffsetFetch, so a Java successor returned to the truncation's end.

**Fix.** OffsetFetch validates such an offset itself. It asks the partition's shard for the truncation's end, and returns the lower of the two with the current epoch, which sarama then commits.
That end is at least the partition's start, since an offset out of range would make `latest` skip records. The stored offset does not change.

An offset without an epoch, as of kafkajs, can be lost too. So from a topic's first truncation on, each commit without one gets the current epoch, and a stored offset without one counts as older than all truncations.

**Two regressions of that fix,** found by a model-written tester:

- One shard without a leader failed the whole OffsetFetch of a group that had not committed an idle partition since the restore. The coordinator now also asks each replica. A recorded end never changes, and a replica that lags
  gives a lower bound, so an answer that reaches the offset confirms it. Only the leader lowers an offset. Returning the offset unchecked was rejected, since shards lack leaders right after such an event.
  Test: `test_restored_group_offset_is_returned_while_its_shard_has_no_leader`.
- A topic was dropped and created again after a restore. A commit with its predecessor's epoch, as of sarama, counted as that of a lost topic, so OffsetFetch returned the start. Such a commit now gets the current epoch
  if the catalog knows an earlier log of the name. The two epochs can be equal, so the commit of a lost position is not lowered there. A running consumer still validates.
  Test: `test_commit_with_the_epoch_of_a_topic_dropped_after_the_restore_is_kept`.

**Branches.** A new branch copied the stored offset. If one of its parents has had a truncation, it now reads the offsets with their epochs, and lowers them with the code of OffsetFetch.
That takes two tagged fields of protocol version 7, which no file stores. Test: `test_branch_copies_the_lowered_offset_after_a_restore`.

**Rejected,** by reasoning: clamping at the commit. It misses an offset that precedes a forced recovery of another shard, or that a rolling backup has.

**Open.**

- sarama that keeps its partitions across the event still has the old epoch, and its commit equals that of a lost position. The next owner repeats the records since the truncation's end, once. That is the lesser fault,
  but it now affects each client, not only Java. It also affects a partition that the recovery has spared, from its shard's next election.
- A branch point has the stored offset, without its epoch (`test_branch_point_has_the_lowered_offset_after_a_restore`). The controller would have to lower each such offset for every point, or store the epochs. Not attempted.
- A recreated topic (`test_commit_of_a_lost_record_is_lowered_in_a_recreated_topic`). To tell a lost position from sarama's, the catalog would have to store the predecessor's epochs. Not attempted.
- A link's copied offset has no epoch, and the lag reads the stored offset.
  Both follow from the code, and have no test. A link copies an offset only after its records, so that case needs a recovery that loses the partition's end and spares the group's shard.
- A commit without an epoch that follows the event is a [limit](../../../docs/reference/limits.md#a-consumer-without-leader-epochs-skips-records-after-a-restore).

**Tests.** `test_commit_of_a_lost_record_makes_the_next_consumer_skip_nothing`, `test_offset_without_an_epoch_is_lowered_only_if_it_precedes_the_restore`, `test_lowered_offset_is_not_below_the_start_of_its_partition` and
`test_group_offset_is_lowered_by_a_coordinator_on_any_node`. `test_new_position_with_the_epoch_of_a_restored_offset_repeats_no_record` sends sarama's commits with librdkafka, and its case without a new OffsetFetch is an expected failure. sarama itself was not run.

**Cost.** Until a group commits a partition again after the event, each OffsetFetch takes a confirmed read of that partition's shard, and a read of each replica. If that shard has no leader, and the offset must be lowered
or no replica has recorded the event, the whole request gets `COORDINATOR_LOAD_IN_PROGRESS`. A shard that a recovery has spared records it at its next election. Not measured.
