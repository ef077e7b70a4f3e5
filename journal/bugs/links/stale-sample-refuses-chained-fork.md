# An open transaction in a source's own topic refused forks of a chained copy

**Found by** a model-written tester: `stale_sample_refuses_chained_fork`. It remained after [this fix](relinked-topics-block-forks.md).

**Symptom.** B had a copy, which got a transaction and later a plain record, and its own topic with an open transaction. C refused a fork at the end of its copy of B's copy.

**Cause.** C's confirmation waited for the open transaction. B had stopped its samples, and its last one was below C's end.

**Fix.** C extends B's sample to the described end of each partition that has no transactional batch above the stable offset. That adds no record of a transaction, so the sample stays valid.

**Test.** `test_open_transaction_in_a_topic_of_the_source_refuses_no_fork_of_a_chained_copy`.

**Cost.** None.
