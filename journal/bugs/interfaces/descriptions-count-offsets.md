# Diffs and descriptions of forks count offsets as records

**Found by** a model-written tester of the console.

**Symptom.** A diff by offsets, `fork describe`, the console's "own records" and a promotion's `pending_record_count` include transaction markers, aborted records and holes.

**Cause.** Each subtracts two offsets. [A promotion's result](../promotion/offsets-counted-as-records.md) and [negative offsets](../reads/bounded-reads-look-complete.md) now count records.

**Fix.** `pending_record_count` counts records. The command and the console say "offsets" for the other counts, and so do the descriptions of the JSON fields.

**Second fix.** The JSON fields kept their names at first. They are now `own_offset_count`, `fork_offset_count`, `parent_offset_count` and a diff's `offset_count`,
in HTTP, MCP, the command's JSON, the console and Python. Exact counts were rejected: programs pass these numbers as `expected_record_count` and `record_limits`, which
must be known without a read, and no index has a log's holes, so a count would read the parent's whole log since the fork point.

Removing the old names [broke running programs](../python/package-0-4-diff-fails.md), so they remain as deprecated duplicates. The clients of both releases work with the nodes of both.

**Tests.** `test_counts_of_offsets_have_their_name_and_that_of_release_0_4`, `test_clients_read_the_offset_counts_of_the_other_release`, `test_report_counts_only_offsets_with_records`,
and those of the command's and the console's texts.

**Cost.** The text of `fork diff` and `fork describe` changes.
