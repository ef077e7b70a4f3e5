# A restored survivor of a forced recovery led alone

**Found by** the independent test of the operator's tools.

**Symptom.** The only survivor of `cluster recover` was backed up, and the cluster grew to three nodes. Restored from that file copy, with current seeds,
it started before its peers and acknowledged a record at an acknowledged offset. That record was lost.

**Cause.** `can_have_grown` counted removed nodes, so the node confirmed its one-member map after 3 s.

**Fix.** It counts members, as `admit_node` does. So the settings under which the only member admits a node are those under which its suspect disk waits for one.

Ignoring the addresses of removed nodes was rejected. A survivor grows without a change of its settings, and a replacement can take a removed node's address.

**Tests.** `scenarios::copy_of_the_only_survivor_of_a_forced_recovery_waits_for_a_peer`, `scenarios::copy_of_the_only_survivor_serves_once_it_is_confirmed`.

**Cost.** A survivor that stays alone with its old settings also waits on a suspect disk. Its log and `/readyz` name the settings that end the wait.
