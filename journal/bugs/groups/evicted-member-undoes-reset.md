# An evicted `consume --group` undid a reset when it exited

**Found by** the independent test of the interfaces.

**Symptom.** A suspended command was ended after `reset-offsets --to start`. The offset was 100 again, and the next consumer
received nothing.

**Cause.** The client could commit only whole fetches. For a partly printed one, or after any failed commit, the command left the
group and committed with generation -1, which nothing fences.

**Fix.** `GroupConsumer::limit_processing` marks the printed part, so the member commits it itself. The command never commits
outside the group, and exits with 1 if printed records stay uncommitted.

**Tests.** `pytest::test_evicted_member_does_not_undo_a_reset`.

**Cost.** Scripts see status 1 where they saw a warning.
