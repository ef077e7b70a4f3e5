# A restored survivor of a forced recovery leads alone

**Found by** the independent test of the operator's tools. It is open.

**Symptom.** The only survivor of `cluster recover` was backed up, and the cluster grew to three nodes. Restored from that file copy, with current seeds,
it started before its peers and acknowledged a record at an acknowledged offset. That record was lost.

**Cause,** from reading the code. `can_have_grown` tests `topology.nodes.len() == 1`, which counts removed nodes. So the node confirms its one-member map after 3 s.

**Fix.** None was attempted.

**Test.** `tests/known_bugs/restored_survivor_leads_alone.py`.
