# `consume --until-end` and `reset-offsets` succeeded without added partitions

**Found by** the independent test of the interfaces.

**Symptom.** Through a node that had just resumed, a tenth of the commands saw 2 of 4 partitions, with status 0.

**Cause.** They took the count from one Metadata response, which a node answers from its own map.

**Fix.** Commands that cover all partitions and then exit ask for a description, which the controller confirms, and wait until
their metadata has that count.

**Rejected.** Confirming Metadata on the server. Production's clients must not need the controller.

**Tests.** `pytest::test_command_finds_a_partition_that_the_first_metadata_lacks`.

**Cost.** Without the controller they fail, unless `--partitions` names the partitions.
