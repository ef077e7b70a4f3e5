# A replay node's join fails kafkajs's commits on forks for 5 minutes (open)

**Found by** a model-written tester: `kafkajs_no_fault`, with three replay nodes. It is a regression of [the check of retries](kafkajs-retry-loses-records.md); release 0.4 commits.

**Symptom.** In a healthy new cluster, a transaction wrote three partitions of a fork, while another producer with the same client ID sent a record. Its commit got `INVALID_TXN_STATE` in 8 of 8 runs.
Without that producer, or without replay nodes, none was refused.

**Cause.** `find_last_loss_time` counts any change of the serving replay nodes as a loss, also a join. Any Metadata response to that client ID then counts as a retry.

**Fix to try.** Keep a separate time that is set only when a node leaves the set. No fix was attempted, and the repository has no test.
