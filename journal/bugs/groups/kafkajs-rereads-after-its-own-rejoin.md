# kafkajs read a partition of a recreated topic twice

**Found by** `test_consumer_reads_each_record_of_a_recreated_topic_once`, which failed in about half of its runs on a busy host.

**Symptom.** The only member of a group received one partition's records twice, in 4 of 48 recreations without a fault.

**Cause.** kafkajs has one fetch loop for each node. A loop whose fetch fails rejoins the group, while another processes its records and commits them. The rejoin discards the positions, so the records
of a failed commit are read again. Its request log showed two refusals:

| Refusal | Runs | Fix |
| --- | --- | --- |
| `ILLEGAL_GENERATION`, as in Kafka: the commit followed the member's own JoinGroup | 3 | A commit or heartbeat may have an earlier generation if the member has been the only one since, with the same protocol metadata |
| `COORDINATOR_LOAD_IN_PROGRESS`: the connection's last response preceded the recreation | 1 | A member's commit has that check only if the new log can repeat offsets. Otherwise an old position is no higher than the new log's first offset |

No other member has had a partition since such a generation, so the commit overwrites only the member's own. A transaction's commit stays fenced: its consumer has returned to the committed offsets, and would write its output twice.
A group with several members has Kafka's rule, and is at-least-once across a rebalance.

**Tests.** `sole_member_commits_with_the_generation_before_its_rejoins`, `generation_before_that_of_another_member_stays_fenced` and `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets`.

**Cost.** Eight bytes of memory for each member. The coordinator accepts some commits that Kafka refuses.
