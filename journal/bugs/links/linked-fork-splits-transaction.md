# A fork of a linked topic had a part of a transaction

**Found by** a model-written tester: `linked_fork_splits_transaction`.

**Symptom.** About 1 in 70 forks at the end of a copy had a transaction's record in one partition, and not in the other.

**Cause.** A link copies each partition by itself, and drops producer IDs and markers.

**Fix.** A copied record is committed, so all records of its transaction are below any end offsets that the source has later. A link process reads the copies' ends, then
the source's, and confirms the former once all partitions have reached the latter. A fork or branch at the end waits up to 5 s until its partitions have no unconfirmed
transactional batch, and is refused otherwise. It needs only Fetch and ListOffsets, so it is the same for Kafka and forklog.

**Rejected,** all by reasoning.

- Ending the fork at the latest whole point. It would lack records that readers of the copy have seen. And such a point need not exist: let each of a chain of
  transactions write its first record before its predecessor's last.
- Keeping producers and markers, so that the fork can have cuts. It makes links a second writer of each shard's transaction state, and no Kafka marker names the other partitions.
- Comparing the time of each log's last transactional batch with the others' complete times. It needs no round, but compares the clocks of two leaders.

An earlier entry argued that a fork cannot know of a missing part with a Kafka source. A model-written tester refuted that.

**What remains.** Transactions that were copied before protocol version 7, or by the link of a source that is itself a copy, are unknown. A link confirms only its own topics.

**Test.** `test_end_of_a_copy_is_forked_only_with_whole_transactions`, in which an open transaction holds back one part of a committed one. No real Kafka broker was run.

**Cost.** While a source commits transactions without a pause of about 2 s, each fork at the end of those partitions is refused. So it is while no process runs after a transaction, or another partition
of the link is stopped or in its first copy. Each such fork of any linked topic takes one more round to its leaders. A link lists the source's ends and commits one more entry in each shard every 2 s. Not measured.
