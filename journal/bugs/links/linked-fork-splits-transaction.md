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

**Second fix.** That refused every fork while the source's transactions never paused for 2 s, so the original script timed out. While transactions arrive, the link now commits
samples of the source's last stable offsets and end offsets. A fork ends at the next sample that has no transaction's record between the two in its own partitions.
It never ends below the copy's end at its request: an earlier point could be arbitrarily old, and a branch's copied offsets could pass it. The script passes in 44 s.

A branch over two links of one source took each link's confirmation for the whole transaction. It now also waits until each partition has been complete since its transactions were copied.
A copy of a copy saw no transactions. The middle cluster now describes its own link's state, and the last link passes that on.

**What remains.**

- A source whose transactions always overlap in the forked partitions has no offsets with whole transactions, so the fork is refused. Only hiding single batches would help. Kafka's protocol does not
  show whether a producer's open transaction in one partition is the one that it has committed in another. A forklog source could tell, but the copy has no producer IDs for cuts.
- The samples serve neither a branch over two links nor a fork of a continuous fork, and a stopped link takes none.
- Release 0.4 shows its links only to an administrator. For any other user, its copy looks like an original with producers that are not idempotent.

**Prototypes for release 0.4.** Two histories ran on real clusters of one node. In each, a transaction stays open in partition 1 of the origin.
Another commits a debit in partition 0, and only in the first history a credit in partition 1. A fork at the end had only the debit in both.

- *Through release 0.4.* The middle cluster's responses were equal in both: the bytes of the fetched batches, the offsets, and `link status` apart from its times, with a lag of 0. So the middle cluster alone cannot tell them apart, and a
  confirmation against its ends accepted both. But its `link status` shows that the topic is a copy. Refusing both would refuse only forks at the end of a copy whose source is a running link in release 0.4, until that is upgraded or cut over.
  The status also names the origin, whose offsets the copies keep. A prototype confirmed against the origin's end offsets. It refused both histories for 5 s, and accepted each in 0.01 s once the open transaction had ended. That fork was whole.
  It needs a route to the origin, and its credential.
- *Before protocol version 7.* The same prototype took all records of the upgraded copy for transactional, with the same results. The existing mechanism does that once a later transaction has been copied to the partition: the fork was then refused,
  and was whole after the open transaction's end. So the fix is to start an upgraded copy's `CopiedTransactions::end_offset` at its end. It would cost one confirmation, and refuse forks at the end of an upgraded copy until its link has run.

Neither prototype ran under continuous transactions, which need samples.

**Third fix.** A log that has had no report with details counts all its records as transactional. Readers derive that, and the first entry of protocol version 7 stores it, so replicas of release 0.4 apply the same state.
Later records from a process of release 0.4 count too. For a source of release 0.4, the process lists its links, and describes a copy as one that has confirmed nothing. So forks at the end are refused until that source is upgraded or cut over.
The confirmation against the origin was not built, since a process has one source's credential.
A model-written tester showed that forks at the end stay refused if the source's topic is gone (3 of 3 runs), and while a process of release 0.4 runs beside a current one (1 run). Neither has a fix or a test.

**Tests.** `tests/links/test_link_transactions.py`. Two are expected failures: `test_end_of_a_copy_is_forked_while_transactions_overlap`,
and `test_copy_that_release_0_4_hides_from_the_link_is_forked_only_with_whole_transactions`.
No real Kafka broker was run.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_end_of_a_copy_is_forked_only_with_whole_transactions` with release 0.4.

**Cost.** Each fork at the end of a linked topic takes one more round to its leaders. A link lists the source's ends and commits one more entry in each shard every 2 s. While it copies transactions,
it also sends two ListOffsets and commits an entry in each shard every 50 ms, or up to every second with thousands of partitions. It describes a source that is a copy after each fetch. Not measured.
The third fix also refuses forks at the end of topics without transactions: of an upgraded copy until a current process has run, and of a copy of a copy in release 0.4. Forks by time or by offsets, and continuous ones, remain.
