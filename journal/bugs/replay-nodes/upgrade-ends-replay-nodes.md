# Upgrading the last storage node ended all older replay nodes

**Found by** the developer of the known issues' tests, once protocol version 5 existed. The replay nodes of release 0.2 exited as soon as the last storage node ran the new binary.

**Cause.** The version rose by the storage nodes' reports, and replay nodes send none.

**Fix.** Before it raises the version, the controller's leader asks each replay node for its report, which release 0.2 already answers. A silent node holds the version back only while it counts as available.
Waiting for failed ones too was rejected: a replay node holds no data and may never return, and the fixes of the new version would stay off.

**Test.** `scenarios::version_waits_for_running_replay_nodes_and_not_for_failed_ones`.

**Cost.** Up to ten requests a second to each replay node, while only replay nodes hold the version back. An old replay node that was down when the version rose exits when it returns.
