# A drill sent its agents to the original's replay node

**Found by** a model-written tester: `drill_routes_agents_to_original`.

**Symptom.** An agent with only the drill in `bootstrap.servers` appended to a fork of the original, and dropped another.

**Cause.** The restored map kept the replay nodes' addresses, and Metadata lists the unavailable ones while none is available.
A new credential named them too.

**Fix.** A restore clears each replay node's addresses and availability. Metadata, credentials and the peer dialer know only the nodes
that have registered since. The nodes stay members, so agents do not move to the storage nodes meanwhile. Until one registers, an agent's
Metadata has no broker, and a new credential names the storage nodes.

**Test.** `test_restored_cluster_names_no_replay_node_of_its_original`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_restored_cluster_names_no_replay_node_of_its_original` with release 0.4.

**Cost.** It changes what `RecordRestore` applies, so a restore now sets protocol version 7 and writes a state file of version 5.
Release 0.4 refuses a directory that this release has restored.
