# A test's seventh node used another worker's ports

**Found by** CI: `test_paused_link_stops_after_a_forced_recovery_of_its_source` failed with "Address already in use".

**Cause.** `forklog dev` takes three consecutive ports for each node. The harness reserved 18, and that test starts seven nodes.

**Fix.** `tests/support/ports.py` reserves 21 ports, and `run_cluster` refuses a larger cluster, so the mistake cannot return unnoticed.
