# A former member with its own assignment could not commit after an election

**Found by** a model-written tester: `former_member_cannot_commit_after_election`. No release has it.

**Symptom.** A consumer unsubscribed, assigned a partition and committed. Once its coordinator had lost and regained the leadership, each commit got `UNKNOWN_MEMBER_ID`.

**Cause.** [The rule for former members](../restores/aiokafka-commits-old-position.md) applied to every client, and refused when the history of requests had ended with its term.

**Fix.** It applies only to aiokafka, since the other clients name their member or refuse that commit themselves. aiokafka's first accepted commit ends it too. The marks of offsets protect a later reset.

**Test.** `former_member_with_its_own_assignment_commits_after_a_failover`.

**Cost.** After that first commit, a former aiokafka member can replace the later commit of another member that has left.
