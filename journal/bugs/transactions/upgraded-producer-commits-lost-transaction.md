# A producer from release 0.4 committed a transaction whose start a recovery had lost

**Found by** a model-written tester: `upgraded_producer_commits_lost_transaction`.

**Symptom.** A producer kept running across the upgrade. A forced recovery lost its transaction's debit, and the commit succeeded with the credit alone.

**Cause.** A coordinator infers a recovery from the rise of the term since the epoch's last command. An epoch from before protocol 7 has no such term.
It got one with its next command, which the survivor can lack, and never in a cluster that release 0.4 had restored, whose terms exceed the step.

**Fix.** From protocol 7, each forced recovery of a shard starts with `SplitCommand::Recover`, whose new tagged field marks the epochs without a term as recovered.

**Rejected,** by reasoning. Counting any high term as a recovery would abort running transactions at the upgrade of a restored cluster.
Giving the epoch its term at any first command would also do so just after a recovery, and hide it.

**What remains,** by reasoning and without a test: such an epoch in the child of a pending split, whose first entry is another, or after a recovery whose catalog has lost the upgrade too.

**Test.** `test_producer_from_release_0_4_cannot_commit_after_its_start_is_lost` in `tests/transactions/test_recovered_transactions.py`.

**Cost.** A tagged field in protocol 7, and one entry for each recovered shard.
