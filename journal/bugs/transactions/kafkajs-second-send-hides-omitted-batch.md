# A second send of kafkajs hid an omitted batch

**Found by** a model-written tester of [the check of its commits](kafkajs-commits-without-moved-partition.md): `kafkajs_second_send_hides_omitted_batch`. Release 0.4 has it too.

**Symptom.** A leader was drained between two transactions. The next had two sends to all partitions, and committed without the first one's record of the moved partition.

**Cause.** kafkajs omitted that batch, and reused its sequence. The second send gave the partition a first batch in the new term, which passed the check.

**First fix, replaced.** A log compared the term and the node of a batch with those of the producer's previous one. That missed a first batch, an archived producer, a move away and back, and node IDs that differ by 255.
It also failed a whole transaction after any election.

**Fix.** This omission needs two events: a leader moves after the client has read Metadata, and the client reads Metadata again during the transaction. The commit is refused if both can have happened.

- InitProducerId stores a version of each shard's leader, which includes splits and the set of replay nodes. Beyond 128 shards, several share one.
- Each node [records its Metadata responses](aiokafka-commits-without-batch-of-cut-off-leader.md), and the commit asks all nodes once a version differs.

**A further loss,** found by reading kafkajs while this was fixed. The coordinator also leads a partition of a send, and dies between two of its additions. The retry omits that partition, which never became a participant.
So if the commit's connection has not carried all additions, or one has failed, any shard's new version refuses it.

**The argument for this fix was wrong in two premises,** as a model-written tester showed. An omission needs no move, since a retry is partitioned again. And the client's Metadata can be older than InitProducerId
without any earlier send, since `connect` reads that of all topics. [A later fix](kafkajs-retry-loses-records.md) covers both.

**What remains.**

| Case | Why |
| --- | --- |
| By reasoning: the first addition of a send is lost, and the others reach the coordinator on a new connection before the retry | That connection has then carried all known additions. |
| A whole transaction is refused after a retry at a new leader | See below. |
| A whole transaction is refused after its coordinator has moved | The new coordinator has no instant of its start, and cannot exclude a lost addition. Release 0.4 refuses a first EndTxn there too. |

After a leader's crash, the nodes receive the same requests in these histories. The client has added P and Q, and stored a batch in each. P's leader then dies, the client reads Metadata, and Q gets a batch.

1. That send was for P and Q. P's batch was lost with its leader, and the retry has omitted it.
2. It was for Q alone, and the client's Metadata had expired.

So one of them must be refused although it is whole. A live former leader could forward the batch instead, which was not built.

**Tests.** `TestHandover` in `tests/transactions/test_kafkajs_transactions.py`. All remaining cases but the first are expected failures there.

**Cost.** Up to 512 bytes for each transactional ID of kafkajs. After a move, each commit of several partitions calls all nodes, until the producer is replaced. Not measured.
A move fails at most one transaction of a producer, which can be a much later one.
