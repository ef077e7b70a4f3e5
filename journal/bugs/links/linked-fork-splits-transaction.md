# A fork of a linked topic can have a part of a transaction (open)

**Found by** a model-written tester: `linked_fork_splits_transaction`.

**Symptom.** About 1 in 70 forks at the end of a copy had a transaction's record in one partition, and not in the other.

**Cause.** A link copies each partition by itself, and drops producer IDs and markers.

**Options.** Both were reasoned about, and neither was built.

- A forklog source names points with whole transactions, and forks of the copy end at the latest one. Such offsets need not exist. Let each of a chain of
  transactions write its first record before its predecessor's last: every later offset then lies inside one of them. The source's own forks solve that with
  cuts, which hide batches by their producer, and the copy has no producers.
- The copy keeps producers and markers, and stores the source's decisions. That would work for a forklog source. It makes links a second writer of
  each shard's transaction state, and needs a request that exports the decisions.

**A Kafka source.** Neither option works. Take one producer whose records are in the partitions 0 and 1, each followed by a commit marker. Before KIP-890, a marker has
only the producer's ID and epoch, so a reader gets the same batches whether that was one transaction or two. Even where epochs tell them apart, no marker names the other
partitions, and markers are written at different times. So a fork at the copy's end cannot know that a part is missing, unless the source is idle.

**Check.** A model-written tester refuted that argument, which considers only Fetch. DescribeTransactions names an open transaction's partitions. A copy with transactional batches could also
refuse forks until a point at which its source was idle. So the bug is open for both kinds of source.
