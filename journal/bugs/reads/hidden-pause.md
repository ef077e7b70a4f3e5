# A pause that is hidden from all clocks outlasts leases

**Found by** the reviews of [read confirmation](../../decisions/read-confirmation.md) and [descriptor leases](../../decisions/descriptor-leases.md). It is open.

**Symptom.** After a hypervisor freezes a node and its clocks, a fetch that waits for less than 405 ms can miss the newest records. The node
can serve a dropped or unshared fork for 1.5 s, and a replay node a revoked user or an abandoned map for 2 s.

**Cause.** All three answers rest on leases, which the node measures on its own clock.

**Why no lease can be repaired.** Take a node that answers a request without receiving a peer's response to a message that it sent after
the request arrived. Freeze it just before the request arrives, delay its inbound peer messages, commit a change on the others, and resume it. Its
state, its clocks and its inputs are those of the run without the freeze, so it gives the same answer, which is now stale. Any correct
design therefore needs a round trip after each request: to the shard's quorum for a fetch, and to the controller's for a fork.

**What a fix would take.** That round trip for every fetch and every use of a fork, which is the design that the leases replaced. A peer's clock cannot replace it, by the same argument.

**Attempt.** A build treated the leader's lease as expired for every fetch (`ReadLease for Lease`, and `read_under_lease`). The test's script then showed no stale answer in its one run.
It was not kept, and is only a part of a fix:

- Descriptor leases and the map lease remain, so a node that reaches its shard's quorum would still serve a dropped fork. The script cuts that link too. A fix for those would take the controller's quorum for every use of a fork.
- Each fetch then reads all its partitions again, and no batch is pushed. In one side-by-side run of `forklog bench --profile cpu --warmup-s 5 --phase-s 15`, with `dev` builds at a load average of 95, delivery p50 rose
  from 21 to 46 ms, p99 from 83 to 158 ms, and the servers' cores from 1.39 to 1.69. That profile has one consumer group, and `freight` has 400.
- Of 25 scenarios of leadership, fetch sessions and isolation, `suspended_time_ends_the_lease` failed.

A round for each shard and fetch that keeps the watchers, as `confirm_watched_slots` does on a replay node, would cost less. It was not built.

**Test.** `tests/known_bugs/frozen_node_serves_stale_reads.py` shows the stale high watermark and the dropped fork, but not the revoked user.
A signal does not stop a process's clocks, so a preloaded library subtracts the pause. The simulator has `Host::set_frozen`.
