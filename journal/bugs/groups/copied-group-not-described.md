# `group describe` denied a group that a branch had copied

**Found by** the independent test of leads.

**Symptom.** Until its first member or commit, the command said that no group had that ID, although OffsetFetch returned its offsets.

**Cause.** The copied offsets are in the catalog, so the coordinator does not know the group, and the command asked only the coordinator.

**Fix.** The command describes a group that has only offsets as `Empty`. Kafka's DescribeGroups still reports the coordinator's state.

**Test.** In `tests/security/test_access.py`, `test_copied_group_is_described`.

**Cost.** None.
