# A member that had lost its partitions still committed offsets in a transaction

**Found by** a model-written tester: `rejoined_member_commits_old_epoch.py` and `evicted_static_member_commits_transaction.py`.

**Symptom.** The output had five records twice, and the group's offset fell from 10 to 5.

**Cause.** An empty group was freed with its epoch, so a member that rejoined under its ID got the same epoch again. And a TxnOffsetCommit with the generation -1 counted as one without membership, also if it had an instance ID.

**Fix.** New and restored groups start at the highest epoch of their shard, which is replicated from protocol 7. It wraps at 2^30. In a group with members, a TxnOffsetCommit with a member ID or an instance ID must be a member's, as in Kafka.

**What remains.** Without an instance ID, an evicted kafka-python member sends no identity, like a consumer that assigns its own partitions.

**Tests.** `crates/groups/tests/coordinator/evicted_members.rs`, `checkpoint_keeps_the_epoch_of_a_group_that_is_gone`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `member_that_rejoins_an_empty_group_gets_a_new_epoch`, `checkpoint_keeps_the_epoch_of_a_group_that_is_gone`, `transaction_with_only_an_instance_id_cannot_commit_beside_members` with the fix disabled.

**Cost.** About 12 bytes for each write of members, and one more read when a coordinator loads a shard. Not measured.
