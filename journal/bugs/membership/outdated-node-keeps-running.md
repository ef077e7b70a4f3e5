# A node of release 0.3 kept running in a cluster at protocol version 6

**Found by** an independent test of mixed releases. The manual says that such a node exits with a message.

**Symptom.** A replay node that returned after the upgrade logged "malformed response from a peer" without end. A joining storage node became a member that was always down.
A member with an erased disk counted as alive, but never caught up.

**Cause.** A node learns the version from the cluster map, and release 0.3 cannot decode a map with tagged fields. The simulator's tests stand in for an old release with
`max_protocol_version`, so their node decodes it.

**Fix.** The receiver compares the connection's version with the cluster's. It refuses an outdated guest, and closes an outdated replay node's connections, so that this joins again.
That node retries every error of its first request, GetMap. So it gets a map without members, which no node adopts, and then the refusal.

**Test.** `test_nodes_of_release_0_3_exit_at_protocol_version_7`.

**Cost.** During an upgrade, each RPC connection from an older node reads the map 4 times a second.
