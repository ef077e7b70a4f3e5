# Idle connections used up a node's descriptors

**Found by** the independent test of the core.

**Symptom.** With a hard open-file limit of 4,096, agents' idle connections made the nodes' own `open` calls fail, and the nodes exited.

**Cause.** `max_connections` was 50,000 whatever the limit, so nothing was left for storage and peers.

**Fix.** At its start a node keeps 4,096 descriptors, or half of a limit below 8,192, and lowers `max_connections` so that Kafka and
HTTP connections fit in the rest. One agent gets at most five eighths of `max_connections`, since its quota of 10,000 can exceed a
lowered share.

**Test.** `test_idle_connections_leave_descriptors_for_storage`.

**Cost.** Below a limit of 66,596, a node takes fewer connections than the default. Connections to the peer port are not counted.
