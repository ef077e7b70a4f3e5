# `consume --group --count` succeeded without a commit

**Found by** the independent test of the interfaces.

**Symptom.** After the coordinator had moved, it printed 10 records, committed none, and left its member in the group for 45 s.

**Cause.** LeaveGroup had one attempt. The commit outside the group was then refused because of the command's own member, and that
became a warning.

**Fix.** The member commits the printed part before it leaves, and both requests are retried.

**Tests.** `client::leaves_through_the_new_coordinator`,
`pytest::test_count_commits_the_printed_part_of_a_fetch_beside_another_member`.

**Cost.** On an unreachable cluster, closing a consumer can take the operation timeout.
