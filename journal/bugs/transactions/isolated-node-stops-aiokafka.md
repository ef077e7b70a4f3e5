# A node that was cut off from its peers ended aiokafka's transactional producers

**Found by** a model-written tester: `isolated_node_stops_aiokafka_producer.py`.

**Symptom.** 4 to 9 of 60 producers failed with "Unexpected error during batch delivery".

**Cause.** An isolated node closes a connection that sends FindCoordinator, so that the client selects another node. aiokafka treats that as fatal.

**Fix.** Its lookup gets `COORDINATOR_NOT_AVAILABLE`. It selects a random node for each attempt anyway. None of 60 producers then failed, in one run.

**What remains.** A node that dies during the lookup still ends the producer, which is the client's defect.

**Test.** `isolated_node_answers_the_coordinator_lookup_of_aiokafka`.

**Cost.** None known; not measured.
