# aiokafka skipped records after a restore or a reset

**Found by** the test of restores, and for a reset by a model-written tester: `evicted_aiokafka_undoes_reset`.

**Symptom.** A member that ran across a restore got 5 of 10 new records. One that was paused across `reset-offsets --to start` skipped 100 of 101.

**Cause.** After `UNKNOWN_MEMBER_ID`, or after its own LeaveGroup, it commits its position with generation -1, which an empty group accepts.

**Fix.** The connection remembers that its client has lost the membership, and such commits get `UNKNOWN_MEMBER_ID` until it joins or fetches the group's offsets. aiokafka logs that and joins.
After a LeaveGroup they pass while no other connection has changed those offsets. The first version compared all offsets of the group, so one commit of another
partition refused the client for good (`former_member_cannot_commit`, by a model-written tester; `member_that_has_left_commits_after_a_change_of_other_offsets`). A replay node keeps that state across a change of coordinator. No format changes.

**A new connection** knew nothing of that, so a rolling restart during the application's stall still undid a reset. A model-written tester showed it with
`former_member_undoes_reset_after_restart`, and refuted the argument that this commit looks like an operator's: reset tools send other versions of ApiVersions and OffsetCommit.

From protocol 7, an offset has a mark if a client other than aiokafka has set it without a generation, or if a restore has found it in a group that has had members.
aiokafka's commit without a generation cannot replace it on a connection that has not fetched the group's offsets. The next accepted commit clears the mark.
A mark for the whole group was rejected by reasoning: another library that commits other partitions would refuse aiokafka after each reconnection.

**A regression of that mark,** by a model-written tester: a consumer with its own assignment fetched a reset offset, and reconnected before its first commit. All its commits then failed, since it never fetches again.
Now the mark counts only in a group that may have had members. A first attempt took that from the group's state, which the store forgets when members leave without offsets, so such a member undid a reset again.
So each shard has a Bloom filter of the groups that have had classic members (`groups/src/member_history.rs`). A false positive, or a restore, gives the refusal.
Clearing the mark at aiokafka's OffsetFetch was rejected: an operator who checks the reset with aiokafka would remove the protection.

**After an upgrade** the filter lacked the members that had left under release 0.4, so one of them undid a reset (`former_member_after_faults --upgrade`, by a model-written tester). Every group now counts in a cluster that
formed below protocol 7, as in a restored one: `member_that_left_before_an_upgrade_does_not_undo_a_reset`. The cost is that the refusal of a consumer with its own assignment stays possible in all its groups.

**What remains** needs that lost connection, and a group that has had members. The offset has no mark if it was deleted, if the backup lacks it, if aiokafka has reset it, or if a member has committed since the reset.
And a marked offset still refuses a consumer with its own assignment.

**Proof,** which a model-written tester has checked. Member M sends LeaveGroup, and its connection closes. An operator deletes or resets the offset. On a new connection, aiokafka then commits 100 without a generation, from M's host and with its client ID.

1. It is M. It left at `max_poll_interval_ms`, and closed the idle connection. The commit undoes the operator's change, and the group skips records.
2. M has exited. A new process calls `assign`, `seek` and `commit`, as a reset tool or a consumer with its own assignment does. There was no fault.

All requests up to the commit are equal. Accepting it fails the first history. A retriable error or a close only postpones the choice, since both senders repeat the same bytes.
A final error fails the second for ever, since that client never joins or fetches by itself. Accepting a later attempt fails the first, whose application can repeat `commit()` before it polls and joins.
So one of the two bugs remains for each state of the offset. The nodes refuse where an operator has chosen a position, and accept elsewhere.

**Tests.** `test_aiokafka_with_its_own_assignment_replaces_a_reset_on_a_new_connection`, the two expected failures in `former_members.rs`, `test_running_aiokafka_member_continues_from_the_restored_offset`, `former_member_does_not_undo_a_reset`, `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection`, `former_member_on_a_new_connection_replaces_no_reset_or_restored_offset` and `test_replay_node_remembers_that_its_client_has_lost_its_membership`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection`, `test_running_aiokafka_member_continues_from_the_restored_offset` with release 0.4;
`former_member_does_not_undo_a_reset`, `former_member_on_a_new_connection_replaces_no_reset_or_restored_offset` with the fix disabled.

**Cost.** An evicted aiokafka member gets the records since its last commit again. A former aiokafka member that assigns its own partitions at explicit offsets must fetch the group's offsets before it commits.
So must an aiokafka consumer with its own assignment whose first commit after a reset is on a new connection, if the group may have had members. The filter takes 8 KiB in each shard with classic members. Its commits on such a connection take a confirmed read, and a mark takes 13 bytes on disk. Not measured.

The rule first applied to all clients, which [refused their own assignments](../groups/former-member-cannot-commit-after-election.md).
