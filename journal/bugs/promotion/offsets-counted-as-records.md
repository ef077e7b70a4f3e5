# Promotions and edits took offsets for records

**Found by** a model-written tester, in release 0.4.0: `unchanged_check_counts_aborted_records`, `promotion_counts_skipped_offsets` and `insertion_gets_present_timestamp`.

**Symptom.** The check `unchanged` refused a fork for good after the parent's aborted transaction. A report counted markers, aborted records and a child's skipped
records as promoted. An insertion after a commit marker got the present time instead of the previous record's.

**Cause.** Each subtracted two offsets, or read only the previous one.

**Fix.** `unchanged` scans for the first record that the fork has not seen, and proposes at the offset where the scan ended. If the parent has grown by then,
the coordinator repeats it. A promotion stores each offset without a record as skipped. An insertion searches backwards, in windows that double and then halve.

A check reads the pending records, so `pending_record_count` counts those, and `pending_hole_count` has the other offsets.
`expected_record_count` and `record_limits` stay in offsets, since a fork's description gives them without a read.

**Test.** `test_check_unchanged_ignores_an_aborted_transaction`, `test_report_counts_only_offsets_with_records` and
`test_insertion_after_offsets_without_records_gets_the_previous_timestamp`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_check_unchanged_ignores_an_aborted_transaction`, `test_insertion_after_offsets_without_records_gets_the_previous_timestamp`, `test_report_counts_only_offsets_with_records` with release 0.4.

**Cost.** `unchanged` reads up to 256 KiB before it refuses. Not measured.
