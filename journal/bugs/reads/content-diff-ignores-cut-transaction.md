# The diff by content ignored a transaction that the fork point had cut

**Found by** a model-written tester, with `content_diff_ignores_cut_transaction.py`. Release 0.4 has it.

**Symptom.** A rerun of an exactly-once service had the same 30 committed records as its parent, and the diff reported 10 as added.

**Cause.** Both sides were compared from the fork point. The records of a transaction that was open there are below it: committed in the parent, and aborted in the fork.

**Fix.** From the first offset of the cuts that the parent does not have, the diff reads the parent with and without the fork's cuts, and adds the records that those hide. The shared ones in between are not counted.
The cuts include the descriptor's excluded transactions, which lie below a history limit. The first fix read the fork itself, and so omitted records below its start.

**Test.** `test_compares_a_transaction_that_the_fork_point_cuts`, `test_compares_the_records_of_a_cut_transaction_below_a_history_limit` and `test_deletion_of_a_cut_transaction_is_refused_unless_the_parent_pins_it`.

**Cost.** Such a diff reads those offsets too, and is refused if the parent has deleted or compacted them. A cut has its log's own offset. In a parent with merges that is only a lower bound,
so the reads can begin at the parent's start. Such a parent is a fork, and never deletes a record. A fork with a history limit from release 0.4 has no excluded transactions, and is refused if its parent has had transactions.
