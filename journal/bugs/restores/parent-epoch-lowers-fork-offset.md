# After a restore, a fork's offset with its parent's epoch is lowered (open)

**Found by** a model-written tester: `parent_epoch_lowers_fork_offset`. It is a regression of [the raised epochs of forks](consumer-keeps-offset-across-restore.md).

**Symptom.** After a restore, a group's offset 10 was copied from a topic to its continuous fork, with the leader epoch that OffsetFetch had returned. The fork's OffsetFetch returned 2, in 2 of 2 runs. No record is skipped.

**Cause.** A log's epochs run from its ID to its ID plus its truncations, so those of logs with close IDs overlap. The topic's raised epoch equalled the fork's earlier one.

**Why the change stays.** Without it, each running consumer of a fork skips records after a restore, which is worse.

**Fix to try.** None was attempted. Epochs after a truncation would have to come from IDs that no log has.

**Test.** `test_commit_to_a_fork_with_the_epoch_of_its_restored_parent_is_kept` is an expected failure.
