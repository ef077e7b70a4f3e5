# A branch of an agent's fork did not copy the agent's groups

**Found by** the independent test of access and the object store. Release 0.2 has it too.

**Symptom.** A group had committed 6 of 10 records on the agent's fork. On a branch of that fork with `copy_groups` it had no offset, and skipped the other 4.

**Cause.** Without a parent branch, only production's namespace was queried. An agent's groups have their own.

**Fix.** For forks, the principal's own namespace is queried too, and takes precedence. For topics the parent is still production.

**Test.** `pytest::test_branch_of_a_fork_copies_the_offsets_of_the_agents_own_group`.

**Cost.** A second query of each shard for such a branch; not measured.
