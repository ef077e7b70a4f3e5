# A fork expired under a client that reached only an isolated node

**Found by** the review of known bugs, which showed it on real processes.

**Symptom.** A fork with a lease of 15 s expired 97 s after its client's node was cut off, although the client kept trying to read it.

**Cause.** The lease clock stopped waiting for a node that no other had heard from for 75 s. A connection that was refused for memory
counted as no use. The history checker excused both: it gave a failed use half a lease during a link cut, and otherwise nothing.

**Fix.** The clock waits until the node returns or is removed, and the cluster's status says so. Disk pressure does not override that:
the pin budget already protects production by refusing new forks. A connection that is refused for memory uses all its principal's forks.
The checker gives a whole lease to each attempt of a continuous use that reached a node.

**Tests.** `scenarios::fork_outlives_any_isolation_of_the_node_that_its_client_reaches`. `scenarios::dead_node_delays_expiry_until_its_removal`
replaces the test of the timeout. No test covers the refusal for memory.

**Cost.** No fork expires while a storage or replay node is down and not removed, so abandoned forks keep their pins and quotas
until then, unless they are dropped.

**Current tests.** `f4019e9c` bounded the delay, and replaced those with `fork_outlives_a_long_isolation_of_the_node_that_its_client_reaches` and `dead_node_delays_expiry_by_a_bounded_time`.
