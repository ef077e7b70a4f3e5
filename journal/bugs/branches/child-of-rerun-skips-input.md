# A child of a rerun skipped input

**Found by** a model-written tester: `child_of_rerun_skips_input`.

**Symptom.** A copied group had no offset in a topic that it reads from the start in the rerun, so `auto.offset.reset=latest` skipped it.

**Cause.** Those [starts](branch-skips-input.md) are not stored, and only a branch with rerun topics gave them.

**Fix.** The catalog marks each descendant of a rerun, from protocol version 7. Copying the starts was not built: each group would show lag in its own output.

**Test.** `test_rerun_reads_each_partition_without_an_offset_from_its_start`.

**Cost.** A group that first committed in the rerun also starts the child's other partitions at their first records.
