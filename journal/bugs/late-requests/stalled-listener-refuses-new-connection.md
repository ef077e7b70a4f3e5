# A stalled listener refused a connection that followed a name's reuse

**Found by** the audit of 0.4.0, in a test that had come to accept such refusals. Another test of late requests failed with one on a busy host.

**Symptom.** A client created a name again, opened a new connection, and appended. It got 503 or `NOT_LEADER_OR_FOLLOWER`, although nothing was delayed.

**Cause.** After a stall of 250 ms, a listener dated each connection by its last sight of an empty backlog. That is up to 100 ms before the stall, and so could precede the creation.

**Fix.** After a stall, the listener asks the kernel for the connection's age (`TCP_INFO`), and takes the catalog index that the node knew at that time. A node keeps its last 1,024 indexes, one for each 50 ms.

**What remains.** A node that is stalled for the whole broadcast of the creation, 1 s, has not learned its index, and must refuse. The bound is still approximate: a connection can be dated up to 100 ms late
after a stall, and 250 ms without one. An exact bound would need the broadcast to wait until every listener has emptied its backlog; that was not built.

**Tests.** `test_connection_that_follows_a_reuse_is_not_refused_after_a_pause`. `test_new_connections_that_reuse_a_name_are_refused_only_after_a_stall` now excuses only a stall of 1 s.
`test_connection_that_follows_a_reuse_is_not_refused_after_a_pause_during_it` is an expected failure.

**Cost.** One system call for each connection after a stall. Not measured.
