# An instance ID reached a member of another fork or of production

**Found by** a review of the code, and by the independent test of stock clients.

**Symptom.** A LeaveGroup with only an instance ID, meant for a fork's consumer, evicted production's member with that ID. Static members of two forks that did not exist yet fenced each other.

**Cause.** The removal took the first scope with that ID. All subscriptions without an existing name share one scope.

**Fix.** The removal is refused if several scopes have the ID, since the request names no topic. In the scope of missing names, only equal subscriptions compete for an ID.

**What remains.** Once the fork's member is gone, the same request is exactly an administrator's removal of production's member, and runs.

**Tests.** `removal_by_an_instance_id_that_two_scopes_have_is_refused`, `static_members_of_different_missing_names_do_not_fence_each_other`.

**Cost.** While a fork's consumer has the same instance ID, an administrator must name production's member by its member ID.
