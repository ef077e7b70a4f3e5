# A replay node's join failed kafkajs's commits on forks for 5 minutes

**Found by** a model-written tester: `kafkajs_no_fault`, with three replay nodes. It is a regression of [the check of retries](kafkajs-retry-loses-records.md); release 0.4 commits.

**Symptom.** In a healthy new cluster, a transaction wrote three partitions of a fork, while another producer with the same client ID sent a record. Its commit got `INVALID_TXN_STATE` in 8 of 8 runs.
Without that producer, or without replay nodes, none was refused.

**Cause.** `find_last_loss_time` counted any change of the serving replay nodes as a loss, also a join. Any Metadata response to that client ID then counted as a retry.

**Fix.** While all replay nodes serve, only a departure counts. While one does not, any change still does, since the coordinator can have started after that node's loss.
A join during a transaction still counts as a Metadata response, since the first replay node replaces the storage nodes.

**Test.** `test_metadata_of_another_producer_fails_no_commit` in `tests/transactions/test_kafkajs_transactions.py`, which fails without the fix.

**Cost.** None.

**Open: refusals that sustain themselves.** In a model-written tester's `kafkajs_refusals_sustain_themselves`, 14 producers with one `clientId` write three partitions, and four replay nodes are drained in turn.
20 to 30 s after the cluster was healthy, 92 to 99% of the commits were refused (3 of 3 runs). With distinct IDs (2 runs) or release 0.4 (1 run), none was. By the code, `may_have_used_lost_node` counts a replay node's departure for 5 minutes, also after its return.
Each producer that replaces a refused one reads Metadata, which refuses the others' open transactions. The check stays, since [its bug](kafkajs-retry-loses-records.md) lost records.
The script takes about a minute and depends on timing, so it is not among the expected failures.
