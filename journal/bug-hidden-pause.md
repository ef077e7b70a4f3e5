# A pause that is hidden from all clocks outlasts leases

**Found by** the reviews of [read confirmation](read-confirmation.md) and [descriptor leases](descriptor-leases.md). It is open.

**Symptom.** After a hypervisor freezes a node and its clocks, a fetch that waits for less than 405 ms can miss the newest records. The node
can serve a dropped or unshared fork for 1.5 s, and a replay node a revoked user or an abandoned map for 2 s.

**Cause.** All three answers rest on leases, which the node measures on its own clock.

**Why no lease can be repaired.** Take a node that answers a request without receiving a peer's response to a message that it sent after
the request arrived. Freeze it just before the request arrives, delay its inbound peer messages, commit a change on the others, and resume it. Its
state, its clocks and its inputs are those of the run without the freeze, so it gives the same answer, which is now stale. Any correct
design therefore needs a round trip after each request: to the shard's quorum for a fetch, and to the controller's for a fork.

**What a fix would take.** That round trip for every fetch and every use of a fork, which is the design that the leases replaced. It is possible,
and was not attempted. A peer's clock cannot replace it, by the same argument.

**Test.** `tests/known_bugs/frozen_node_serves_stale_reads.py` shows the stale high watermark and the dropped fork, but not the revoked user.
A signal does not stop a process's clocks, so a preloaded library subtracts the pause. The simulator has `Host::set_frozen`.
