# The diff by content ignored a transaction that the fork point had cut

**Found by** a model-written tester, with `content_diff_ignores_cut_transaction.py`. Release 0.4 has it.

**Symptom.** A rerun of an exactly-once service had the same 30 committed records as its parent, and the diff reported 10 as added.

**Cause.** Both sides were compared from the fork point. The records of a transaction that was open there are below it: committed in the parent, and aborted in the fork.

**Fix.** From the first offset of the cuts that the parent does not have, the diff reads both sides, and adds the parent's records that the fork lacks. The shared ones in between are not counted.

**Test.** `test_compares_a_transaction_that_the_fork_point_cuts`.

**Cost.** Such a diff reads those offsets too, and is refused if the parent has deleted or compacted them. A cut has its log's own offset. In a parent with merges that is only a lower bound,
so the reads can begin at the parent's start, and a deletion of the transaction's first records is not noticed. Records below the start of a fork with a history limit are not compared.
