# A replica that was catching up never finished after a forced recovery

**Found by** a simulator scenario, after an unrelated change had moved its schedule.

**Symptom.** The node never became ready, and its shard stayed incomplete.

**Cause.** It kept the first barrier that a leader had given it, at an index that the recovered log did not have.

**Fix.** The barrier of a later term replaces it. Any leader's committed barrier covers what the replica can have acknowledged.

**Test.** `recovery::tests::barrier_of_a_later_leader_replaces_the_bound`.

**Cost.** A change of leader moves the target of a catch-up. Not measured.
