# Beside transactions, a promotion found conflicts that did not exist

**Found by** a model-written tester, in release 0.4.0: `dry_run_keeps_aborted_conflict`, `pass_turns_seen_record_into_conflict` and `earlier_transaction_counts_as_cut`.

**Symptom.** A promotion was refused, or `skip_conflicts` dropped a record for good. The parent's record was aborted since a dry run, or was one that the fork itself shows.

**Cause.** A leader kept a dry run's conflicts with open transactions. And a cut's producer and first offset only bound the hidden records: a base has no
producer IDs, and an ancestor's own offset can be below the parent's.

**Fix.** A leader keeps only the conflicts below the parent's last stable offset at the scan's start. Below the fork point, the scan also reads the fork, and a
record that the fork shows is no conflict.

A first version took a batch with a record count of 0 for a gap. A gap batch has one marker, so cut records counted as shown, and two of the tests below failed.

**Test.** `test_conflict_of_a_dry_run_ends_with_its_abort`, `test_inherited_record_behind_a_cut_is_no_conflict_after_a_pass` and
`test_earlier_transaction_of_a_cut_producer_is_no_conflict_in_an_edited_parent`.

**Cost.** The offsets between the first cut and the fork point are read twice. Not measured.
