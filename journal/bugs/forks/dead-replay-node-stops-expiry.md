# No fork expired while the only replay node was down

**Found by** a model-written tester, in release 0.4.0: `dead_replay_node_stops_expiry`.

**Symptom.** Forks were still created and used on the storage nodes. An abandoned one kept its pins until the replay node returned.

**Cause.** The lease clock stood still on purpose: an agent that gets no leader sends only Metadata requests, which renewed nothing.

**Fix.** While no replay node serves, an agent's Metadata request renews all its forks. So the clock runs, with the usual bound for a silent node. This needs protocol version 7.

**Test.** `only_forks_of_waiting_agents_stay_while_no_replay_node_serves`.

**Cost.** An agent that reaches no node at all for `rebuild_timeout_ms` and its lease loses its fork, as with any other outage of its network.
