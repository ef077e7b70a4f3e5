# A delayed batch was stored after its successor

**Found by** the audit of 0.4.0, in the proof of the limit that `sequence_gap_accepted.py` shows.

**Cause.** After a confirmed gap, the log accepted the missing batch too, since its predecessor was still in the window.

**Fix.** From protocol 7, a batch stores how many sequences it has skipped, and the log refuses those from any other connection. On the same one, TCP orders the batch after the skip, so kafkajs can still reuse the sequence.

**What remains.** The successor is still accepted, so the script stays as the test of that limit.

**Test.** `skipped_sequence_is_accepted_only_in_the_session_that_skipped_it`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `skipped_sequence_is_accepted_only_in_the_session_that_skipped_it` with the fix disabled.

**Cost.** 4 bytes of memory for each recent batch. A kafkajs send fails if it rewinds into the gap after a reconnection. Not measured.
