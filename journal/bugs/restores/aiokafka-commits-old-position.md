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

**What remains** needs that lost connection too. The offset has no mark if it was deleted, if the backup lacks it, if aiokafka has reset it, or if a member has committed since the reset.
The commit then equals that of an aiokafka consumer with its own assignment after a reconnection. Refusing both would stop such a consumer for good, since it never fetches its offsets again.

Two wider rules were not built. Refusing all such commits after a restore until a member has joined also refuses the reset with a stock tool, just when it is needed.
Refusing by client ID and host refuses an admin client that has its library's default ID.

**Tests.** `test_running_aiokafka_member_continues_from_the_restored_offset`, `former_member_does_not_undo_a_reset`, `test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection`, `former_member_on_a_new_connection_replaces_no_reset_or_restored_offset` and `test_replay_node_remembers_that_its_client_has_lost_its_membership`.

**Cost.** An evicted aiokafka member gets the records since its last commit again. A former aiokafka member that assigns its own partitions at explicit offsets must fetch the group's offsets before it commits.
So must an aiokafka consumer with its own assignment whose first commit after a reset is on a new connection. Its commits on such a connection take a confirmed read, and a mark takes 13 bytes on disk. Not measured.

The rule first applied to all clients, which [refused their own assignments](../groups/former-member-cannot-commit-after-election.md).

**Open:** `aiokafka_assignment_never_commits_after_reset`, by a model-written tester. A consumer with its own assignment fetches a reset offset, and reconnects before its first commit. All its commits then fail, since it never fetches again.
`aiokafka_replaces_a_reset_on_a_new_connection_if_the_group_never_had_members` shows it, and is expected to fail.

**Failed attempt.** The mark counted only in a group that has had members. But the store forgets a group that its members leave without offsets, so such a member undid a reset again, which skips records.
Storing aiokafka's fetch with the mark should fix both, and needs a new command. That was not built.
