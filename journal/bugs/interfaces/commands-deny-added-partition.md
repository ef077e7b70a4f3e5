# Commands denied an added partition from an old map

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** Through a node that was cut off or had just resumed, `produce`, `consume`, `group reset-offsets` and `topic delete-records` said that a named partition does not exist.

**Cause.** They trusted Metadata, which a node answers from its own map. [An earlier fix](until-end-omits-partitions.md) covered only commands that name no partition.

**Fix.** A partition that the metadata lacks is confirmed with the controller before it is denied.

**Test.** `pytest::test_command_finds_a_partition_that_the_first_metadata_lacks`.

**Cost.** Without the controller, a wrong partition gets a timeout instead of its error.
