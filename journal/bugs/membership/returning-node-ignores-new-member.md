# A forced recovery ignored a running member

**Found by** the independent test of the operator's tools.

**Symptom.** While node 3 was down, node 4 replaced node 2. Node 1 then failed, and node 3 returned. Nodes 3 and 4 elected no leader. `cluster recover --lost-nodes 1,2` on node 3 continued
from its old logs, and lost the records that node 4 had.

**Cause.** A node takes no offered map from an unknown node while a member that it knows remains. It did so silently, and the recovery asked only the members of the old map.

**Fix.** While an unknown node offers a map that descends from its own, a node refuses `cluster recover`. The error, and its log if it has no majority, name the seed with which it takes that map.

**Test.** `scenarios::node_that_missed_a_running_member_refuses_a_forced_recovery`.

**Cost.** After a restore, a recovery can be refused until 10 s after the last later node has stopped.

**What remains.** The outage lasts until the operator sets that seed (`tests/known_bugs/returning_node_ignores_new_member.py`). Node 3 has the inputs of the first node to start in a restore from volume snapshots,
beside [a later node](../restores/later-node-overwrites-restore.md). Adopting the map there would undo the restore and lose its topics, so the node waits in both cases. Adoption was not built.

**Current tests.** `c9a8deef` replaced that script with `returning_node_forms_a_majority_with_a_member_that_it_has_missed`.
