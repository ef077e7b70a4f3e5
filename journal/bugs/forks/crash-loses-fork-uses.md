# A crash lost the uses that a node had not reported

**Found by** the review of [an earlier fix](fork-expires-behind-isolated-node.md).

**Symptom.** A fork whose last use had failed on a node that then crashed kept only the rest of its lease, and expired with its records.

**Cause.** Failed uses wait in memory for their report.

**Fix.** The first report of a new process counts as a use of all forks, unless the controller's leader knows that the previous one
reported everything (`ConfirmCleanStop`, sent at a graceful stop) or that the node is new.

**Rejected.** Writing each failed use to disk: it would put a sync before each error, and replay nodes may lose their disks. Renewing at every start:
a daily rolling restart, or the scaling of replay nodes, would keep abandoned forks for ever.

**What remains.** A node that crashes once in each lease keeps all forks (`crashes_keep_unused_forks`). The controller gets the same messages whether or not the node answered a use of a fork just before
each crash, so it must renew that fork each time. Only a sync on the node before each such answer would tell the two apart.

**Tests.** `scenarios::failed_use_renews_the_lease_although_its_node_crashes_before_reporting_it`, and `scenarios::graceful_restart_and_new_node_renew_no_lease` for the other direction.

**Cost.** A crash gives every fork a whole lease, and so does a graceful stop during which the controller's leader changes or is absent. A graceful
stop takes up to 1 s longer. One request of protocol 5. Speed was not measured.
