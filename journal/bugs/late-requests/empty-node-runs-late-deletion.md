# A node without a map ran a late deletion unguarded

**Found by** the independent review of a failing simulator seed, 30774 with an object store. A node restarted on an empty disk, and a DeleteTopics that had timed out there deleted the recreated topic.

**Cause.** A node reads the protocol version from its own map, and without one that is 0. So it sent the bare command, as during an upgrade from 0.1, while the controller resolved the name for it.
The same test turned off request IDs, the check for reused names, batch digests and descriptor leases.

**Fix.** Every resolution of a client's name or ID, and every administration request except those that form, repair or report the cluster, waits up to 1 s for the first map and is otherwise refused as retriable.
Each test of the version on a client's path follows one of the two.

A map from before the version was raised has the same gap. From version 4 the controller therefore refuses a client's command without a guard, and a node below it refuses an append to a reused name while a peer has a newer map.

**Test.** `node_without_a_map_does_not_delete_a_recreated_topic`.

**Cost.** None once the node has a map.
