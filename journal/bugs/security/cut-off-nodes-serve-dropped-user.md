# Nodes that were cut off served a dropped user without a time bound

**Found by** the audit of 0.4.0. A model-written tester showed it with `cut_off_nodes_serve_dropped_user.py`. It is fixed for agents and branches, and
remains for services and administrators, which the script uses.

**Symptom.** Two of five nodes, the majority of a shard, were cut off. `user drop` exited with 1, and the user still appended and read there 60 s later.

**Cause.** A storage node authorizes from its own map, so that production needs no controller. Agents got the same treatment for their reads of topics.

**Fix.** A node serves an authenticated agent or branch only within 5 s of the start of a read that the controller has confirmed. The check is in each
request, and before a waiting read returns records. The status and the traffic figures are exempt, since they explain an outage.

**Why it remains for services.** The cut-off nodes have the same disks and receive the same messages in these two histories, for any length of time:

1. The other nodes have failed. Nobody is revoked, and the shard must serve production.
2. The other nodes run behind a cut, and have dropped the user.

So any bound on the second stops production in the first. A revocation already spreads through every node that has it, since a node takes a newer map
from any peer. The command does not report success before all storage nodes have it, and names the others.

**Test.** `test_only_services_are_served_without_the_controller`.

**Cost.** An authenticated agent's reads of topics stop at most 5 s after the controller does, as its forks already did. One of its requests in 5 s waits for
a round trip to the controller. Not measured.

**Check.** A model-written tester confirmed the proof for services, by reasoning. It does not cover administrators: history 1 needs only production's requests, so an administrator other than `admin` could need the agents' lease. That is the fix to try.
