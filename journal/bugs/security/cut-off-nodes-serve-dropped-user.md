# Nodes that were cut off served a dropped user without a time bound

**Found by** the audit of 0.4.0. A model-written tester showed it with `cut_off_nodes_serve_dropped_user.py`. It is fixed for agents, branches and
administrators, and remains for services, which the script uses.

**Symptom.** Two of five nodes, the majority of a shard, were cut off. `user drop` exited with 1, and the user still appended and read there 60 s later.

**Cause.** A storage node authorizes from its own map, so that production needs no controller. Agents got the same treatment for their reads of topics.

**Fix.** A node serves an authenticated agent, a branch or a stored administrator only within 5 s of the start of a read that the controller has confirmed. The check is in each
request, and before a waiting read returns records. The status and the traffic figures are exempt, since they explain an outage, and so is the DescribeCluster that precedes them.
The operator's repairs are not: a dropped administrator could otherwise force a recovery of the cut-off nodes. They need the `admin` of the settings while the controller is down.

**Why it remains for services.** The cut-off nodes have the same disks and receive the same messages in these two histories, for any length of time:

1. The other nodes have failed. Nobody is revoked, and the shard must serve production.
2. The other nodes run behind a cut, and have dropped the user.

So any bound on the second stops production in the first. A revocation already spreads through every node that has it, since a node takes a newer map
from any peer. The command does not report success before all storage nodes have it, and names the others.

**Test.** `test_only_services_are_served_without_the_controller`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_only_services_are_served_without_the_controller` with release 0.4.

**Cost.** An authenticated agent's reads of topics, and all traffic of an administrator other than `admin`, stop at most 5 s after the controller does. One of their requests in 5 s waits for
a round trip to the controller. Not measured.

**Check.** A model-written tester confirmed the proof for services, by reasoning. It showed that the proof does not cover administrators, which the first fix had left out.
