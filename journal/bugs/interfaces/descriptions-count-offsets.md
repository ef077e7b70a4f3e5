# Diffs and descriptions of forks count offsets as records (open)

**Found by** a model-written tester of the console.

**Symptom.** A diff by offsets, `fork describe`, the console's "own records" and a promotion's `pending_record_count` include transaction markers, aborted records and holes.

**Cause.** Each subtracts two offsets. [A promotion's result](../promotion/offsets-counted-as-records.md) and [negative offsets](../reads/bounded-reads-look-complete.md) now count records.

**Fix to try.** Keep a count of committed records for each tail, or read the tail. `expected_record_count` and `record_limits` use the same unit, and would have to change with it. It was not built.
