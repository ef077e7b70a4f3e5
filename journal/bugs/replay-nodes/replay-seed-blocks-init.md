# A replay node among the seeds blocks `cluster init`

**Found by** the independent test of the check of the seeds, which caused it.

**Symptom.** The first `cluster init` said that a seed did not answer, although that replay node was running.

**Cause.** A replay node refuses the query for the formation state, and each error counted as silence.

**Fix.** After that refusal, the cluster ID in the node's handshake decides. Any other error still blocks the request. It costs one more connection to such a seed.

**Test.** `replay_node_among_the_seeds_does_not_block_the_request`.
