# Copies in a link's source blocked the forks of its other topics

**Found by** a model-written tester: `relinked_topics_block_forks`. A regression of [this fix](linked-fork-splits-transaction.md).

**Symptom.** A source had its own topic with transactions, and copies from two links. Each fork at the end of the standby's copy of that own topic was refused.

**Cause.** The process confirmed and sampled nothing if the source's copies were of two links, in a first copy, or without a sample.

**Fix.** No transaction spans an original and a read-only copy, so the originals and each link of the source are confirmed and sampled separately. A link without transactions gets its described ends as a sample.
Ignoring copies without transactions would be wrong: such a copy can lack its part of one. [The branch checks that](chained-links-split-transaction.md).

**Test.** `test_copies_in_the_source_refuse_no_fork_of_its_original`.

**Cost.** None.
