# A quick rolling backup passed as one state

**Symptom.** `backup verify` accepted two nodes, of which the second had stopped just after the first had returned.

**Cause.** A node wrote its peers' positions to its WAL only once a second.

**Fix.** It also writes them at the first frame of a peer's new boot.

**Tests.** `rolling_backup_is_refused_if_a_node_stops_just_after_the_previous_one_has_returned`.

**Cost.** One small WAL record for each start of a peer. Directories of release 0.3 keep the gap.
