# The checker demanded that a dead node's failed requests keep a fork alive

**Found by** seeds 1300665 and 1300756, the only failures among the 1,000 from 1300000 on `e094e5c3`. All ran to their end.

**Symptom.** `ForkExists` was violated: a fork expired while its client got "too few storage nodes have confirmed this node's cluster map" four times a second.

**Cause.** The node had restarted while it was cut off from all peers, for 8.6 s and about 15 s. The seeds had a `rebuild_timeout_ms` of 1 s and 3 s, after which leases
[wait for no silent node](../../decisions/expiry-delay.md), as the guarantees state. The checker counts each refusal as a use, and knows no such bound.
Other requests to an isolated node outlast the client's timeout, and so never counted. Only this refusal is immediate.

**Fix,** in the simulator. That refusal counts as no use if `rebuild_timeout_ms` is shorter than a run's faults can be. With the default of 5 minutes, as in a third of the seeds, it still counts, and so does every other refusal.

**Review.** A model-written tester, who had not written the change, confirmed that the check was wrong. The guarantees of release 0.4 already say that leases wait for silent nodes for at most `rebuild_timeout_ms`,
and that the failed requests of a node that reconnects after that do not count. The tester also found that the first version matched only a prefix of the message, and so ignored the refusal about a node's users too. It now matches the text about the cluster map.

**Rejected,** by reasoning: ignoring only the refusals that come more than `rebuild_timeout_ms` after the node's first one. The timeout counts from the start of the node's silence, and in total since the last renewal.
The silence begins before the restart that causes the first refusal, and the history does not record when. That check would still report correct expiries.

**Test.** Both seeds passed with only the first version of this change. They select other schedules on later commits, so they are not in the suite.

**Cost.** None for users. With a short timeout, the simulator does not check that refusal's effect within the timeout.
