# Final answers from an old cluster map

**Problem.** A name that the map lacks was confirmed by the controller, but everything that the map has was trusted. A node
that had missed a change answered 404 for an acknowledged record in an added partition, and ended a search without it.
Going through every use of the map found more of the kind: topic lists (empty on an erased node), DescribeConfigs, a fork's
explicit offsets and partition count, missing grants for topics and groups, `max.message.bytes`, and the lag of an added partition.

| Option | Assessment |
| --- | --- |
| A controller read before every request | Production would need the controller. Not measured. |
| Refuse while a peer reports a newer map | Keyed appends do that. A node that is cut off gets no such report. |
| A lease on the map, which a change waits out | Each change would wait for a dead node's lease, and leases end during a controller outage anyway. Not measured. |
| Commit each change of a topic to its shards, as a deletion is | It needs no controller to answer, but covers neither lists nor users, and a change would need every shard. Not measured. |
| Ask a majority of the nodes | Not safe: with seven nodes, the controller's quorum and a shard's can both be among the other three. |
| A controller read only for the answers that depend on the map's being current | Chosen. |

A successful read or append needs nothing: the shard has accepted the topic's ID, and a name is free again only after every
shard has closed that ID. The catalog checks a new fork's parent and partition count. So these run on the local map, and
only a refusal is confirmed; if the map proves old, the request runs again. All other administration requests confirm first. That is the default, so a new
request is safe until it is classified. Waiting requests share one read, which is one that release 0.1 answers.
The added latency is one controller round, and was not measured.

**The price.** Without the controller, lists, descriptions and searches of topics fail with a retriable error, and so does a
request that lacks a grant.

**One exception.** A retriable error for an oversized record would block its producer for the whole outage. Such a refusal
therefore falls back to a majority of the nodes. The first version took that majority from the node's view: most nodes
alive, and none leading the controller. A scenario refuted it at once. An isolated node's peers expire one at a time, so it briefly
saw exactly that. The nodes are now asked.

**Not covered.** A revoked grant still works on a node that has not heard of the change, and Metadata stays a hint, since
production needs both without the controller. `UNKNOWN_TOPIC_OR_PARTITION` for a partition in Produce and Fetch is retriable in Kafka, and stays.
