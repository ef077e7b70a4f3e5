# kafkajs committed without a partition whose leader had moved

**Found by** a model-written tester: `kafkajs_commits_without_moved_partition`. Release 0.4 has it too.

**Symptom.** One `send` had a record for each of several leaders, and one node was drained or paused. `send` and `commit` succeeded, and one partition lacked its record.

**Cause.** kafkajs sends no retry to a node that has answered another part of the send (`brokersWithoutResponse` in `sendMessages.js`). The partition's new leader was such a node.

**Fix.** From protocol 7, a node asks the participants before it passes on a commit of kafkajs. It refuses the commit if an added partition has no batch.
The omitted batch can also be a later one that no node has seen, which [a second rule](kafkajs-second-send-hides-omitted-batch.md) covers.

**Rejected,** by reasoning. Forwarding the batch to the new leader, or recording its refusal, needs a former leader that is alive.

**Test.** `test_commit_lacks_no_partition_whose_leader_has_moved`.

**Cost.** Each commit of kafkajs takes a confirmed read in the coordinator and in each shard of its partitions. Not measured.
A retry that moves records without keys away from a partition fails the commit, and kafkajs then needs a new producer.
The same holds for kafka-python and sarama if they send no software name, and have their own client ID.
