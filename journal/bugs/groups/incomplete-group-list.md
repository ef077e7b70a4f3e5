# Group lists omitted groups during a change of leader

**Found by** the independent test of stock clients.

**Symptom.** `forklog group list` and librdkafka listed as few as half of the groups, without an error.

**Cause.** Each node lists the shards that it leads. Nothing noticed a shard without a leader, or one that moved between the requests to two nodes.

**Fix.** A node refuses ListGroups unless each shard with groups has had its leader for 1 s. For `forklog-client`, that leader must also be older than the
connection's last response. The client opens all connections before its first request and repeats all requests, so its list depends on no delay.
Letting every node list every group was rejected, since a client that concatenates the responses would show each group once for each node (not measured).

That was not enough for graceful restarts: 239 of librdkafka's 1,076 listings were still short. It drops a broker that one Metadata response lacks, and refreshes its
list only on a new connection or after 5 minutes. So ListGroups closes a stock client's connection if it is older than an election. The listing that reconnects
still has the old brokers, so that principal's listings are refused for 2 s.

The first version also refused for 1 s after a shard's first election, which the independent test of this fix met on a cluster that had just become ready. A node's first known leader
now counts as no change. Waiting out the second instead of refusing would not be safe: the node would still answer without a shard that it has lost.

Java's Admin repeats only the request that failed. But it names itself in ApiVersions, and merges the responses in a map by group ID (`KafkaAdminClient.ListConsumerGroupsResults`).
So each node gives it all groups, through the proxy that replay nodes use, and fails if a leader changes meanwhile. The argument below had overlooked that; it holds only for clients that concatenate.

`forklog group list` still returned 30 of 60 groups in 1 of 539 listings on an overloaded machine. The check above does not cover its list of nodes, which is older than its connections
and has only the peers that a restarted node has heard from. Around 12 restarts, 6 of release 0.3's 1,056 listings were short. So the command now asks its first node for all groups too, with a tagged field.

**What remains** is open, and was first listed as a limit. Another stock client can still miss a shard that moves between two of its requests that are over 1 s apart, as when it retries only the node
that failed, or if its list of brokers is old and all its connections are new. ListGroups does not say which other responses the client holds, so the node cannot tell that retry from the first request of a new listing.
In both of these histories, node A lists its groups at 0 s, a shard moves from B to A at 1 s, and B is asked at 5 s:

1. One listing asked both nodes. It lacks that shard.
2. The request to A ended an earlier listing. That to B begins a new one, which asks A next and is complete.

Up to B's answer, all nodes have received the same requests, so B answers both alike. Refusing for longer than 1 s only moves that bound. Refusing once does not help, since the client of the first history
asks B again and keeps A's answer. If B also listed the shard that it has lost, the second listing would have those groups twice.

The audit of 0.4.0 proposed that a shard's first live voter lists it, for `group_list_retries_one_node`. That was not built then. Each node has its own view of the live nodes, so two can
disagree on that voter, and a node that returns would list groups before clients know it. Every change of the broker list would then need the refusals above,
and has the same two histories. It would also break tools that send a group's requests to the node that listed it, as Kafka allows.

A review by someone other than the author tried refusing both histories: B refuses a client until that client has asked A again. The first history then ends with an error, as it should.
But a client that asks the nodes in turn, and stops at an error, would never reach A. Ending that refusal after a time only moves the bound again.

**The argument is no proof.** A model-written tester noticed its assumption that coordinators list their own groups. If one fixed member lists all groups through the proxy, and the others none, moves do not matter.

**Failed attempt: one node lists all groups.** A prototype had two variants. In the first, node 1 lists, and the others refuse while it is absent from their broker list. In the second, the live node with the lowest ID lists.
Three nodes had 30 groups, and node 1 was killed and restarted. A cell has the number of entries. The stock clients ran once, and the raw requests three times, with equal results.

| Listing | Today | Fixed member | First live member |
| --- | --- | --- | --- |
| librdkafka, kafka-python, aiokafka and kafkajs, without a fault | 30 | 30 | 30 |
| The same, 6 s after the kill | 30 | All four fail | 30 |
| librdkafka and kafka-python that started during the outage, 2 s after its end | 30 | 0, no error | 0, no error |
| Raw requests to nodes 2 and 3 before the kill, and to node 1 after its restart | 21 | Not run | 30 |
| Raw requests to nodes 2 and 3 during the outage, and to node 1 after it | 30 | Not run | 60 |

Neither was kept. A fixed member makes one node's outage an outage of all those clients' listings. That is inherent: they add up the responses, so a substitute's answer and the member's can meet in one listing.
The first live member repairs the fourth row and breaks the fifth, which takes the same fault. Both turn an old broker list into an empty answer. The prototype did not keep a stopped member in Metadata,
which should repair that for the fixed member, nor refuse after a change of the listing node, which would narrow it for the other.

aiokafka merges the responses in a set, so each node could give it all groups, as for Java. That was not built: it reads the brokers anew for each listing and stops at the first error, and its `broker_ids` would lose their meaning.
librdkafka, kafka-python and kafkajs concatenate.

**Tests.** `test_group_list_is_complete_if_metadata_lacks_a_coordinator`, `each_node_lists_all_groups_for_java`, `group_list_is_complete_while_its_coordinator_is_replaced` and `stock_client_must_reconnect_to_list_groups_after_an_election`.

**Cost.** A listing by Java takes a request from each node to each coordinator (not measured). No list while such a shard has no leader. With a node killed every 10 s, 442 of librdkafka's 1,272 listings failed, and none of the command's 641.
