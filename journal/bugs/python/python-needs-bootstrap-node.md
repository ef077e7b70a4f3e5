# Python: a running client could not leave its bootstrap node

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** With one bootstrap server, the clients that used that node's HTTP API raised `UnavailableError` for as long as it was down.

**Cause.** Each search for an HTTP address started from `bootstrap.servers`, and discarded the nodes that it had listed.

**Fix.** If the bootstrap servers do not answer, the search asks the nodes of the last list.

**Rejected.** Adding those nodes to `bootstrap.servers`. An agent's list has replay nodes, and a client that mixes both roles there can stall.
So a new producer or replay still starts at the bootstrap servers, as any new Kafka client does.

**Test.** `pytest::test_client_moves_to_a_listed_node_while_its_bootstrap_server_is_down`.

**Cost.** Such a move first waits 3 s for the bootstrap servers.
