# A pattern under the consumer protocol needed the controller

**Found by** the second independent test of stock clients.

**Symptom.** Without the controller, a service whose pattern also matched a topic without a grant could not join. An agent's member with a pattern expired although it sent heartbeats.

**Cause.** A missing grant is confirmed by the controller, so the match stayed as an unconfirmed name. A failure to list the agent's forks failed the heartbeat before it renewed the session.

**Fix.** Such a match is left out by the local map, as in Metadata; a new grant changes the map's version, and the pattern is resolved again. A failed list counts as an unconfirmed name, so the member keeps its partitions.

**Tests.** `pattern_that_matches_a_topic_without_a_grant_joins_without_the_controller` and `agents_member_with_a_pattern_keeps_its_partitions_without_the_controller`.

**Cost.** None.
