# A deleted transaction refused a narrow fork's promotion for good

**Found by** a model-written tester, in the fix of [hidden records](check-misses-hidden-records.md): `narrow_fork_refused_after_trim`.

**Symptom.** A fork with `fork.history.ms` was refused, since the parent no longer had offsets from before the fork. No transaction had been open.

**Cause.** If the start of the fork point's section was deleted, a transaction of those batches counted as open for good.

**Fix.** The check reads the rest of the section. Such a transaction ends at the latest with the first marker of a producer whose sequence did not start in the retained part.
So a producer that was silent from the log's start to the fork point, and then commits within the section, still causes a refusal.

**Test.** `test_deleted_transaction_refuses_a_narrow_fork_only_if_it_was_open`.

**Cost.** At most one section of reads. Not measured.
