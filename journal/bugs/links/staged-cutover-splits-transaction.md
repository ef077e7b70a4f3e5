# After a staged cut-over, a branch had a part of a transaction

**Found by** a model-written tester: `staged_cutover_splits_transaction`. Release 0.4 has it too.

**Symptom.** Two links of one source copied the two topics of a transaction, and one link's process was down. After the other's cut-over, a branch of both had 1 of the 2 records.

**Cause.** A cut-over topic did not count as linked, and the remaining copy had no transaction, so nothing was checked.

**Fix.** If a cut-over partition of the branch has copied a transaction, each following partition of that source must first be complete at a time after the request, by its own log's clock.

**What remains.** Reasoned, and not reproduced: a copy of such a cluster takes the cut-over topic for an original, so its branch is not checked.

**Test.** `test_branch_over_a_cut_over_link_and_a_following_one_has_whole_transactions`.

**Cost.** Such a branch waits for the following link's next report, which an idle partition gets every 2 s, and again if its topics have transactions of this cluster.
It is refused while that link does not run, even if the copy is complete, since no time of the cut-over is stored.
