# The collector took memory in the square of a shard's partitions

**Found by** a model-written tester (`collector_exhausts_memory.py`).

**Symptom.** After 8 forks of 100,000 partitions were dropped, a leader rose from 155 to 1,750 MiB.

**Cause.** `split_owner_pins` made one list of all partitions for each partition.

**Fix.** Each list now takes as many ranges as it has partitions, so their total size is linear. The script peaks at 175 MiB.

**Tests.** `the_pins_of_a_wide_owner_are_split_in_linear_space`.

**Cost.** An entry can have twice as many ranges as before.
