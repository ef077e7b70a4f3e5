# The check guessed which transactions were open at a fork point

**Found by** model-written testers of the fix of [hidden records](check-misses-hidden-records.md).

| Script | Symptom |
| --- | --- |
| `narrow_fork_refused_after_trim` | A fork with `fork.history.ms` was refused, since the parent no longer had offsets from before the fork. No transaction had been open. |
| `pass_invents_conflict_with_history` | After a pass, a record that such a fork had read was a conflict. |
| `pass_blocks_promotion_with_history`, `dropped_ancestor_blocks_promotion` | After a pass or the topic's drop, the check got 503 for ever. |
| `trimmed_transaction_hides_conflict`, `parent_history_hides_conflict` | A continuous fork overwrote a plain record that it had never shown, behind an open transaction whose records preceded its start. |
| `pass_hides_conflict_with_history` | A pass deleted the section, and a severed fork with `fork.history.ms` overwrote the record of a transaction that was open at its point. |

**Cause.** The check derived the transactions that were open at the fork point from the batches of that point's section. If the section's start was gone, it guessed:
for a narrow fork that one was open, and for another that none was.

**Failed attempt.** The check read the rest of the section, and ended the unknown transaction at the first marker that could be its own. A producer that was silent until
after the fork point still caused a refusal, and a pass or a drop deletes that rest.

**Fix.** The creation of a continuous fork, or of one with a history limit, stores the open transactions whose first records the fork does not inherit. The check starts from those.

**Second fix.** The guess remained for a partition that `fork.partitions` excludes, a fork from before protocol version 7, a past fork point in a section that a pass had already entered,
and over 16,384 such transactions. Tests on real processes then showed a missed conflict in each of the first three. It had two causes.

- The index prunes a section once its records are deleted, and its absence counted as "no transaction was open". Now, if the records on both sides of the fork point are deleted and no
  section covers it, all earlier records count as those of an unknown transaction.
- A continuous fork without a history limit ignored the unknown transactions of deleted batches. It now counts them unless it has stored the list. The catalog discards that list if a trim raises the fork's start during its creation.

A record of an unknown transaction that has a fork's key refuses the promotion with that cause, also with `skip_conflicts`, which would otherwise drop a record for a conflict that may be none.
For a continuous fork, it counts as an ordinary conflict.

A transaction whose records below a past fork point were all deleted before the fork's creation is still not found. The promotion overwrites none of its records.

**Tests.** `test_deleted_transaction_refuses_a_narrow_fork_only_if_it_was_open`, those about transactions in `tests/forks/test_removed_records.py`, and `tests/forks/test_unknown_transactions.py`.
In `test_earlier_transaction_in_an_excluded_partition_refuses_no_promotion`, the case with a pass is an expected failure.

**Cost.** 32 bytes in a descriptor, and 32 for each such transaction. A fork at a past point with a history limit reads up to one more section. After a pass over its fork point, the check
of a fork without the list reads the whole base of a partition that has had transactions, and refuses for good if that partition has ever purged a tombstone or been trimmed. Not measured.
