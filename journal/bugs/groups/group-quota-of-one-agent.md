# One agent used up a shard's group quota

**Found by** a review of the quota's design.

**Symptom.** One agent could take all members and scopes of a shard, and two agents all offsets. Then every other agent was refused.

**Cause.** Only offsets had a limit for one namespace, and it was a fixed three quarters.

**Fix.** For offsets, members and scopes, a namespace gets three quarters of what the others leave. A commit that cannot fit no longer reserves bytes while it is checked, which could get
another agent's commit refused.

**Branches.** The store does not know a branch's owner, so the coordinator learns it from each commit, and adds up an owner's offsets (`branches_of_one_agent_share_its_part_of_the_offset_quota`).
After a failover, an idle branch counts as another owner's. Members are still limited by namespace.

**Tests.** `two_agents_leave_a_part_of_the_offset_quota_to_a_third`, `one_agent_leaves_members_and_scopes_to_another`.

**Cost.** A single agent has a quarter fewer members and scopes. A commit that adds offsets reads the store once more.
