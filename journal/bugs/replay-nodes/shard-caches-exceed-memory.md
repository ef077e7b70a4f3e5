# Idle consumers of nested forks took a replay node past its memory limit

**Found by** a model-written tester (`shard_caches_exceed_memory.py`).

**Symptom.** 20 consumers of forks with 2,000 partitions and 60 continuous ancestors took 822 to 989 MiB, with a limit of 512.

**Cause.** A shard cache subscribes to the tail of each ancestor, and evicts none that is in use. A connection is charged for one log of a partition.

**Fix.** The shard caches share a budget of tails, from their 10% of `memory_limit_mb`. Beyond it, a read that needs more than one new tail gets `NOT_LEADER_OR_FOLLOWER`, as it does
while the replay node reaches no leader. Forks of depth 1 are always served, so one agent cannot lock the others out. Charging connections by depth was rejected, since forks share their ancestors.

**Tests.** `a_replay_node_refuses_the_tails_that_exceed_its_budget_until_others_are_idle`.

**Cost.** The partitions beyond the budget wait until other readers leave: about 410 tails for each MiB of the limit.
