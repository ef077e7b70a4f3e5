# Diffs and descriptions of forks count offsets as records

**Found by** a model-written tester of the console.

**Symptom.** A diff by offsets, `fork describe`, the console's "own records" and a promotion's `pending_record_count` include transaction markers, aborted records and holes.

**Cause.** Each subtracts two offsets. [A promotion's result](../promotion/offsets-counted-as-records.md) and [negative offsets](../reads/bounded-reads-look-complete.md) now count records.

**Fix.** `pending_record_count` counts records. The command and the console say "offsets" for the other counts, and so do the descriptions of the JSON fields.

**What remains.** Those fields keep their names and their unit. Programs pass them as `expected_record_count` and `record_limits`, which must be known without a read,
and an exact count would read the parent's whole log since the fork point.

**Tests.** `test_report_counts_only_offsets_with_records`, and those of the command's and the console's texts.

**Cost.** The text of `fork diff` and `fork describe` changes.
