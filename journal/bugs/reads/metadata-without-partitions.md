# Metadata without partitions made consumers skip or stall

**Found by** the independent test of the clients, with two of three controller voters down for 6 to 12 s.

**Symptom.** An aiokafka consumer of a fork, without a group, skipped 3,480 of 3,486 acknowledged records, with no error.
A kafka-python group consumer of a fork never read again.

**Cause.** A name that the node could not resolve got a topic-level `LEADER_NOT_AVAILABLE` and no partitions. Both clients replace
their whole metadata with each response, so they saw a partition count of 0 and gave up their assignment. A timeout of fork work
gave the same answer. An agent's all-topic Metadata silently left out its forks in both cases.

**Fix.** Clients keep their metadata after a failed request, so the node closes the connection. Production must get its leaders
without the controller, so a request that names a topic too, or whose connection carries production traffic, is still answered:

- Java, aiokafka and kafka-python get a fork's last known partitions, without leaders. It has no topic ID or epoch,
  since those could belong to an earlier fork of the name. aiokafka is recognized by ApiVersions 0 with a Metadata version below 12.
- What is last known comes from any reachable voter of the controller ([a later fix](aiokafka-needs-controller.md)), or from the node's descriptor cache.
- If neither knows, an aiokafka consumer's connection is closed, since it would lose its positions in the topic too. It asks each node in turn,
  and the one that serves the fork answers.
- Other clients get the topic-level error as before. `forklog-client` always does, since it retries it.

The Python package's first append then failed after 9 s of an outage, since librdkafka's `list_topics` gives up on closed connections. It now retries them.
A group of a service cannot subscribe to both a topic and a fork.

**What remains.** While no voter of the controller is reachable, a kafka-python client of both a topic and a fork can get the error from
a node that does not serve the fork. Closing there too would deny leaders to each production client that names a missing topic.

**Test.** `scenarios::metadata_without_the_controller_lists_the_partitions_of_a_fork_or_fails`.

**Cost.** Without the controller, an agent gets no all-topic Metadata. Speed was not measured.
