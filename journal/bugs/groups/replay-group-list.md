# Group lists omitted the groups of a restarted replay node

**Found by** the independent test of the clients.

**Symptom.** librdkafka listed 9 of 12 groups on a healthy cluster, without an error.

**Cause.** It had dropped that node from its brokers, and replay nodes were exempt from the [checks of storage nodes](incomplete-group-list.md).

**Fix.** A replay node treats a change of the serving replay nodes as a storage node treats an election. It refuses only a response that omits a group.

**Test.** `stock_client_must_reconnect_to_list_groups_after_a_replay_node_returns`.

**Cost.** After such a change, ListGroups closes a stock client's older connection, and listings fail for about 2 s.
