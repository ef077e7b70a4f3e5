# One topic of a link blocked the forks of its other topics

**Found by** a model-written tester: `unreadable_topic_blocks_linked_forks`. A regression of [this fix](linked-fork-splits-transaction.md).

**Symptom.** After the source dropped one topic of a link, each fork at the end of another with a transaction was refused.
So was a fork of a continuous fork while another topic had an open transaction.

**Cause.** A confirmation needs all partitions of the link. The samples, which replace it, failed at the first topic's error, and a continuous parent could not use them.

**Fix.** Samples and writers omit the topics that the source's metadata shows as missing, recreated, without a leader or with another partition count. A fork needs one sample ID
in all its partitions, so a branch with such a topic is still refused. A fork of a continuous fork uses its end if no transactional batch follows a whole sample.

**What remains.** A topic that has metadata, but whose offsets cannot be listed, still stops the samples. That was not run.

**Test.** `test_topic_that_the_source_has_dropped_refuses_no_fork_of_another`, and `test_only_forked_partitions_refuse_a_fork_of_a_continuous_fork`.

**Cost.** One more Metadata request for each sample. The samples continue until the dropped topic's copy is dropped too. Not measured.
