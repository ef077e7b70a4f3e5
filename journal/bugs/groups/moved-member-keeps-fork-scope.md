# A member that moved to another fork is fenced by a consumer of its previous one

**Found by** the independent test of the clients. A static member subscribed to fork A, and then to fork B instead. A member with the same instance ID started on A.
The first got `FENCED_INSTANCE_ID`, or under the consumer protocol the second got `UNRELEASED_INSTANCE_ID`.

**Cause.** A member keeps its scope when its forks change, and a "new" scope was always named by its lowest fork ID, even if that scope had members.

**Fix.** `find_empty_scope` selects an ID without members. A member that is still revoking partitions of A counts as its consumer, so they get no second owner. No format changes.

**Tests.** `consumer_of_a_previous_fork_does_not_fence_the_member_that_left_it` and `instance_id_is_free_on_a_fork_once_its_partitions_are_revoked` in `crates/groups`.

**A shared scope.** If another member of that scope still consumed A, the new member had to join it, and met the moved member there. The audit of 0.4.0 listed that as
`moved_member_keeps_shared_scope`. Now a member that shares no fork with the other members of its scope moves to an empty one: `member_leaves_the_scope_with_which_it_shares_no_fork`.

**Cost.** Such a member also gives up the partitions of the forks that it keeps, and gets them again; not measured.
