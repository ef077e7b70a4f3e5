# A delayed creation ran after the final refusal of its retry

**Found by** tracing the simulator's seeds 20736 and 20856 on `5e3eb1c`, where a segment remained after all logs were dropped.

**Symptom.** In both, a CreateTopics of a fork without a request ID timed out. Its retry on another node got the final "pin budget is exhausted", and a drop got "unknown".
The delayed attempt then created the fork, which the workload believed absent.

**A wrong guess.** It looked like a leak in reclamation. But the chunk was live on all replicas, pinned by that fork.

**Cause.** A creation left a trace in the catalog's history only if its name was taken afterwards, or if it had a request ID.

**Fix.** Without a request ID, the final refusal of a topic, fork, branch or user is committed before it is sent, under the digest of the principal and the name. The catalog refuses that principal's creation of the name as late
if this event is newer than its connection's last response. Recording it under the name alone would let a user without permission get others' creations refused.

**A failed attempt.** The first version committed every refusal. A client that asked once a second under an exhausted pin budget then filled the disk of 4 MB in
`stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows`, in 7 of 40 seeds against none without the fix. So a node commits nothing if it has refused the same principal and name within 2 s.

**What remains.** An attempt that is sent and given up between two such refusals, so with a timeout below 2 s, can still run: `late_requests_still_run --creation`.

**Tests.** `late_kafka_creation_does_not_follow_the_final_refusal_of_its_retry` and `late_creation_is_refused_after_the_refusal_of_its_own_principal_and_of_no_other`.
The two seeds were not run again, since a seed's schedule changes with the code.

**Cost.** One catalog entry for each such refusal that is no repetition; not measured. An idle connection of the same principal gets one retriable error for that name. It needs protocol version 5.

**Current tests.** `c6610158` [removed this mechanism](../../decisions/request-order.md) with its tests. `refused_creation_closes_the_attempts_with_its_request_id_and_no_others` covers creations with a request ID.
