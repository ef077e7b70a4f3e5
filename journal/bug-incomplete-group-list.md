# Group lists omitted groups during a change of leader

**Found by** the independent test of stock clients.

**Symptom.** `forklog group list` and librdkafka listed as few as half of the groups, without an error.

**Cause.** Each node lists the shards that it leads. Nothing noticed a shard without a leader, or one that moved between the requests to two nodes.

**Fix.** A node refuses ListGroups unless each shard with groups has had its leader for 1 s. For `forklog-client`, that leader must also be older than the
connection's last response. The client opens all connections before its first request and repeats all requests, so its list depends on no delay.
Letting every node list every group was rejected, since a client that concatenates the responses would show each group once for each node (not measured).

**What remains.** A stock client can still miss a shard that moves between two of its requests that are over 1 s apart, as when it retries only the node
that failed. ListGroups does not say which other responses the client holds, so the node cannot tell that retry from the first request of a new listing.

**Test.** `group_list_is_complete_while_its_coordinator_is_replaced`.

**Cost.** No list while such a shard has no leader. With a node killed every 10 s, 442 of librdkafka's 1,272 listings failed, and none of the command's 641.
