# A second send of kafkajs hid an omitted batch

**Found by** a model-written tester of [the check of its commits](kafkajs-commits-without-moved-partition.md): `kafkajs_second_send_hides_omitted_batch`. Release 0.4 has it too.

**Symptom.** A leader was drained between two transactions. The next had two sends to all partitions, and committed without the first one's record of the moved partition.

**Cause.** kafkajs omitted that batch, and reused its sequence. The second send gave the partition a first batch in the new term, which passed the check.

**Fix.** The check also compares with the leader that the client has last used. One byte of a kafkajs session's ID stands for its node, and a log keeps the session of each producer's last batch.
A batch through another node marks the open transaction, whose commit is refused if it has several partitions. That covers replay nodes and splits too, by reasoning.

**What remains.** The log knows no earlier node if the producer's epoch has no batch there, or if the producer was archived. It knows the wrong one if the leader has moved away and back, and the client has read Metadata between.
These options were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Compare with the term at the partition's addition | The move precedes the addition, which waits for a leader. |
| Let the former leader forward the batch, or record its refusal | It needs that node alive. A forwarded copy can also arrive after an abort. |
| Refuse after any election since InitProducerId | It is complete, but needs the terms of all shards with each transactional ID. |

**Test.** `test_second_send_hides_no_omitted_batch`. Its case without an earlier batch is expected to fail.

**Cost.** After a leader has moved, the producer's next transaction in that partition fails if it has several partitions, even if it is whole. kafkajs then needs a new producer.
A kafkajs session's ID has 24 random bits instead of 32. Not measured.
