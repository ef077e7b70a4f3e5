# aiokafka skipped records after a restore or a reset

**Found by** the test of restores, and for a reset by a model-written tester: `evicted_aiokafka_undoes_reset`.

**Symptom.** A member that ran across a restore got 5 of 10 new records. One that was paused across `reset-offsets --to start` skipped 100 of 101.

**Cause.** After `UNKNOWN_MEMBER_ID`, or after its own LeaveGroup, it commits its position with generation -1, which an empty group accepts.

**Fix.** The connection remembers that its client has lost the membership, and such commits get `UNKNOWN_MEMBER_ID` until it joins or fetches the group's offsets. aiokafka logs that and joins.
After a LeaveGroup they pass while no other connection has changed those offsets. The first version compared all offsets of the group, so one commit of another
partition refused the client for good (`former_member_cannot_commit`, by a model-written tester; `member_that_has_left_commits_after_a_change_of_other_offsets`). A replay node keeps that state across a change of coordinator. No format changes.

**What remains** is an open bug: the connection fails between the loss of the membership and the commit. With manual commits, that interval is the application's
whole stall, so a rolling restart suffices. A model-written tester showed that with `former_member_undoes_reset_after_restart`, in 3 of 3 runs.

The manual first called it a limit, since the commit looks like an operator's reset. That tester refuted the argument: a reset tool differs from aiokafka in its
ApiVersions and OffsetCommit versions, so the other history needs an aiokafka consumer that assigns its own partitions. The fix to try refuses both: store a mark with an offset
from a reset or a restore, and refuse an aiokafka connection's commit over it that has neither a membership nor an earlier OffsetFetch.

Two wider rules were not built. Refusing all such commits after a restore until a member has joined also refuses the reset with a stock tool, just when it is needed.
Refusing by client ID and host refuses an admin client that has its library's default ID.

**Tests.** `test_running_aiokafka_member_continues_from_the_restored_offset`, `former_member_does_not_undo_a_reset` and `test_replay_node_remembers_that_its_client_has_lost_its_membership`.

**Cost.** An evicted aiokafka member gets the records since its last commit again. A former member that assigns its own partitions at explicit offsets must fetch the group's offsets before it commits.

One run of each client unsubscribed, assigned its own partition, and committed. Java, kafka-python and aiokafka now get `CommitFailed` if another client has committed that partition in between and they
seek to an explicit offset. They pass without that other commit, or if they start at the group's offset. librdkafka gets `UNKNOWN_MEMBER_ID` in all three cases, as in release 0.4. kafkajs cannot assign its own partitions.
