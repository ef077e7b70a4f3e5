# A promotion overwrote records that an open transaction had hidden

**Found by** a model-written tester, in release 0.4.0: `continuous_promotion_ignores_open_transaction`, `narrow_fork_promotes_over_open_transaction` and `promotion_misses_purged_tombstone`.

**Symptom.** The check `keys` passed although the parent had a record of the key that the fork's readers could not see. That happened to continuous forks,
to forks with `fork.history.ms` or `fork.partitions`, and to any fork once the transaction's tombstone was purged.

**Cause.** The check took a fork's cuts for what it had not seen. A continuous fork has none, and a narrow one lacks those of transactions without an inherited
record. A second loop examined the cut records, without the scan's test for purged tombstones, and with a horizon that it read only once.

**Fix.** The second loop is gone, and the ordinary scan starts at the first hidden offset. For a continuous fork, each write's `parent_offset` becomes the last stable
offset of that moment, which the log's section and its batch headers give. The fork's own open transactions count too. A severed fork keeps its cuts, which are exact
for a commit whose marker was still being written, and a narrow one adds the transactions that the log shows as open. If those batches are deleted, all records
from the section's stable offset count as hidden.

A [later fix](deleted-transaction-refuses-narrow-fork.md) covers the transactions whose batches are deleted.

Storing the stable offset with each run of the merge list was not built: it changes a format, and leaves out the forks of release 0.4.

**Test.** `tests/forks/test_promotion_checks.py`: `test_continuous_fork_has_not_seen_records_behind_an_open_transaction`, `test_continuous_fork_has_not_seen_records_behind_its_own_transaction`,
`test_fork_without_the_records_of_an_open_transaction_conflicts_with_it` and `test_purged_tombstone_below_the_fork_point_refuses_the_promotion`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_continuous_fork_has_not_seen_records_behind_an_open_transaction`, `test_fork_without_the_records_of_an_open_transaction_conflicts_with_it`, `test_purged_tombstone_below_the_fork_point_refuses_the_promotion` with release 0.4.

**Cost.** If the parent has had transactions, up to one section of reads for each section in which the fork wrote. Not measured.
