# aiokafka got no new leaders without the controller

**Found by** the independent test of [an earlier fix](metadata-without-partitions.md), which had caused it.

**Symptom.** With two of three controller voters down, an aiokafka producer that had once used a dropped topic never resumed after its leader's failure.

**Cause.** aiokafka names every topic that it has ever used. No node could tell the dropped name from a fork, so each closed the connection to protect a consumer's positions.

**Fix.** A producer has no positions, so it is answered: that is a connection that has produced, or aiokafka's default producer ID. The node
also asks the controller's replicas while it waits for the leader (`ResolveUnconfirmed`). One surviving voter then tells a fork
from a missing name. That also gives kafka-python the partitions of a fork that the node never served.

**Rejected.** Remembering dropped names: a fork can have taken the name since. Counting a client's repetitions: a consumer of a leaderless fork repeats as often.

**What remains.** While no voter is reachable, an aiokafka consumer that names a missing topic gets no new leaders, and neither does a producer with
its own `client_id` whose other connections are idle. Their request equals that of a consumer whose fork was served by a dead node, which any answer would make skip records.

**Test.** `scenarios::metadata_without_the_controller_quorum_follows_a_surviving_voter`.

**Cost.** One request of protocol 5, sent only for Java and the two Python clients, after 100 ms without an answer of the controller. Speed was not measured.

**Rejected after the audit of 0.4.0,** by reasoning: keeping digests of dropped topics' names in the map, and answering "unknown" for them. Since that release a fork takes such a name only with `name.reuse=true`,
but it still can, and that creation would have to remove the digest. Nodes that are cut off from the controller keep their old map and its lease for as long as they hold a shard's majority. They would then tell an aiokafka
consumer of that fork that it does not exist, and the consumer would give up its positions. That trades the stall of `aiokafka_needs_controller_voter` for skipped records. It would be sound only if no fork could take a
deleted topic's name, and would still not cover a name that never existed.
