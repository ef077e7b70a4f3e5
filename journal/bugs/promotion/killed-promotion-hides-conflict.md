# A conflict went unreported after the coordinator of a transaction's promotion died

**Found by** a model-written tester, as two leads, and then reproduced in the simulator.

**Symptom.** With the check `unchanged`, a repetition answered `promoted` in two cases:

- The dead request had finished a transaction after a conflict, and the fork gained records before a request with another ID.
- The parent gained a partition, and a record in it, while the transaction was split.

**Cause.** The catalog knew that a request had not ended only if it had planned a search of other partitions. `unchanged` plans none while the partition counts are equal.

**Fix.** A promotion also has a pending last search if it checks transactions in several partitions, or carries an earlier conflict. The next request then runs the search and reports the overwrite.

A dry run during a split answered `partial` with the conflict, and the real request then promoted the rest. The dry run's message now says so, and so does the manual.

**Tests.** `overwrite_of_a_killed_coordinator_is_reported_although_the_fork_has_later_records`, `conflict_in_a_partition_that_is_added_during_a_split_is_reported` and
`dry_run_tells_that_a_request_finishes_a_split_transaction`. `same_request_finishes_the_transaction_of_a_killed_coordinator` covers a repetition with the same request ID and limits, which was right before.

**Cost.** One more catalog entry for such a promotion. Not measured.
