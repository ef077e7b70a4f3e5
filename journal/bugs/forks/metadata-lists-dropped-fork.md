# Metadata listed a dropped fork

**Found by** 6 of 550 new simulator seeds (`NoStaleName`), after [an earlier fix](../reads/metadata-without-partitions.md), which had caused it.

**Symptom.** Under a second after a fork's drop had returned, Metadata on a connection with topic traffic listed it without an error, with leaderless partitions.

**Cause.** When the lookup missed its deadline, every client got the descriptor that the node had cached last.

**Fix.** Only Java, aiokafka and kafka-python need last known partitions; all other clients get `LEADER_NOT_AVAILABLE` for the name.
For those three, the answer of a controller replica overrides an older cached descriptor. If no replica answers in time, they can still get a dropped
fork's partitions, each with `LEADER_NOT_AVAILABLE`: the alternative makes them skip records of a live fork. The checker is unchanged.

**Failed attempt.** The first version served only the two Python consumers. The independent test of that change showed a Java producer of a topic and a fork
blocked in `send` for the whole outage.

**Test.** `scenarios::metadata_without_the_controller_quorum_follows_a_surviving_voter`. In the older scenario, librdkafka now expects the error for the name.

**Cost.** None known.
