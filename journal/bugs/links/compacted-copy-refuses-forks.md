# Aborted transactions refused forks of a compacted copy

**Found by** a model-written tester: `compacted_copy_refuses_forks`. A regression of [this fix](linked-fork-splits-transaction.md).

**Symptom.** Without any pass, 5 of 40 forks at the end got the final error "would lack keys".

**Cause.** Each hole in a compacted topic counted as compaction up to the source's last stable offset, which could pass the sample that the fork had chosen.

**Fix.** A forklog source's horizon, read after the fetch, is now that bound. If the bound passes a sample, as with Kafka or a real pass, the fork waits for a later one. The tests' `check_whole_copies` had retried every error, and now retries only the wait for a whole point.

**Test.** `test_holes_of_aborts_refuse_no_fork_of_a_compacted_copy`. The wait for a later sample has no test of its own.

**Cost.** None.
