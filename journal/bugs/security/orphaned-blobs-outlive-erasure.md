# Dropped records stayed in blob files after a crash or a repair

**Found by** the audit of 0.4.0.

**Symptom.** The records outlived `erasure_deadline_ms`, until all other records of their blob file were deleted.

**Cause.** A blob was erased only by the death of its chunk, or by the release of its entry in the process that wrote it. Nothing erased one that was written but not logged before a crash,
that a recovered entry held but no segment took, or whose segment was replaced by a peer's copy, failed to be written or lost its blob map.

**Fix.** Each of those events marks the file, and a start marks all. Once neither the writer nor an entry uses a marked file, no segment can gain a reference to it.
A sweep then reads the blob maps of the segments that refer to it, and erases everything else. An unreadable map postpones the sweep of its files.

**Test.** `blobs_that_a_crash_or_a_repair_leaves_without_a_segment_are_erased`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `blobs_that_a_crash_or_a_repair_leaves_without_a_segment_are_erased` with the fix disabled.

**Cost.** A start reads each blob map a second time, in the background, and punches the holes of deleted segments again. Not measured.
