# A forced recovery committed abandoned entries

**Found by** the independent test of the operator's tools.

**Symptom.** The survivor was a former leader with entries that had reached no follower. On the controller, a fork then had the ID of a production
topic, and its appends appeared in that topic; or the topic vanished. In a shard, a kept fork's prefix changed to unacknowledged records.

**Cause.** The recovery took the survivor's log for a prefix of the lost one. That holds only up to its commit index.

**Fix.** The controller's survivor replaces all entries after the highest commit index of any remaining replica. Topics and users in those entries
come back from the nodes' maps. A shard keeps such entries, since they can be acknowledged records, but forks are checked against its committed state.
A replica used to store its commit index only with its next entry, so a restarted survivor would have distrusted its last one. It now also stores it within a second.

**Failed attempt.** A WAL record of its own for that added a sync to each sparse append, which filled the WAL of a retention scenario. It now shares the sync of the wall time.

**Rejected.** Keeping the controller's entries and dropping their forks: the drop of such an ID would delete the topic that has it.

**Tests.** `scenarios::recovery_discards_the_abandoned_entries_of_a_former_controller_leader`, `scenarios::recovery_drops_a_fork_whose_prefix_the_survivor_has_with_abandoned_records`.

**Cost.** A recovery can lose forks of the survivor's last second that it has whole. If records of that second had been deleted, they return. The controller's part needs
protocol 5. An idle node syncs up to a quarter more often while a commit index is unrecorded. Speed was not measured.

**A changed test.** `pytest::test_revocations_that_the_survivor_missed_still_hold` killed the survivor right after a branch's creation, which the recovery then discarded in one
of three runs, so that no `branch.revoke` was audited. Its setup now commits one more entry first. Its assertions are unchanged.
`pytest::test_snapshot_of_a_continuous_fork_survives` has the same sequence, and got the same entry.
