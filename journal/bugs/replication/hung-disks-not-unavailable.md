# With hung disks, the status was healthy or degraded while no append succeeded

**Found by** the independent test of suspected bugs. The disks of both followers hung, or that of a one-node cluster. 0 of 18 appends were acknowledged, and the leader's `/readyz` was 200.

**Cause.** A shard counted as unavailable only without a leader, and a leader always counted itself as in sync.

**Fix.** A leader whose WAL has stalled is not in sync. A shard with no majority in sync, 2 s or more into its term, is `unavailable`, and its leader is not ready.

**Test.** `scenarios::hung_disks_make_the_status_unavailable_and_the_leader_not_ready`.

**Cost.** None.
