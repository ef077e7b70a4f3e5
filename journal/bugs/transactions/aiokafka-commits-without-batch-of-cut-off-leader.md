# aiokafka committed without an expired batch if the cut-off leader kept its term

**Found by** a model-written tester of [the check of its commits](aiokafka-commits-without-expired-batch.md): `aiokafka_commits_without_batch_of_cut_off_leader`. Release 0.4 has it too.

**Symptom.** On five nodes, a network partition separated the three replicas of a shard from the client and from the controller's majority. A transaction's second batch expired, which only its future reported.
After the partition had ended, the commit succeeded with the first record alone.

**Cause.** The check took an unchanged term to mean that Metadata had always named a leader. But the leader -1 comes from the answering node's view of its peers, and needs no election.
A fork's last known partitions have it too, and a topic's error has the same effect.

**Fix.** The check uses the responses themselves. Each node records when it last sent aiokafka Metadata that lacked a leader, by principal and client ID, in a table of fixed size.
The commit of a transaction that is older than the timeout asks all nodes. A node that has started or failed meanwhile counts as one that has sent such a response. So do absent nodes while a shard has no leader,
since they can be a minority that still serves. [kafkajs's commits](kafkajs-second-send-hides-omitted-batch.md) use the same table.

A first batch can also expire while its addition waits, before its transaction starts. After an abort its gap is accepted. The age of such a transaction now counts from the end of the previous one.
At first that age alone refused it, so a whole transaction failed if it began 40 s after an abort for `MESSAGE_TOO_LARGE` (a model-written tester's `aiokafka_refused_after_idle_abort`). Now the nodes are asked there too.

**Failed attempt.** A node without a majority closed the connection instead of naming no leader. The script's client then got no Metadata from the two nodes that had the controller.

**Tests.** `test_old_transaction_commits_unless_its_client_was_told_of_no_leader`, `test_old_transaction_survives_a_handover_but_no_restart`,
`test_old_transaction_fails_while_absent_nodes_can_be_a_serving_minority` and `test_aiokafka_commits_long_after_an_abort_with_a_gap` in `tests/transactions/test_leaderless_partitions.py`. The forks' case has no test.

**Cost.** 64 KiB on each node, and one call to each node for such a commit. Not measured. A handover no longer fails a transaction, and the age limit is 40 s by default instead of 20 s.
But any node's failure fails an older one, and so does a partition without a leader in any of the producer's topics.
