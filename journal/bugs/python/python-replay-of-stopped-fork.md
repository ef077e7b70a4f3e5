# Python: the replay of a stopped fork raised part-way

**Found by** the independent test of forks.

**Symptom.** It raised after about 6,000 of 9,202 records.

**Cause.** The fetch at the end of the shortest partition gets `POLICY_VIOLATION`, and the replay raised every error.

**Fix.** That error ends only its partition. With `follow=True` it is raised once all partitions have ended.

**Tests.** `pytest::test_python_package_replays_every_partition_of_a_stopped_fork`.

**Cost.** None.
