# After a crash, a closed consumer's first response resets a later consumer

**Found by** two independent tests of [the fix for skipped records](bug-reused-name-skips-records.md), which caused it.

**Symptom.** A consumer followed a busy fork across the kill of its leader, and closed at offset 1,070. After a reuse of the name, a new consumer with that client ID sought offset 37, and was reset to the end.

**Cause.** A position that keeps moving keeps its first copy on the peers, and only its node knows that the copy is old. After a crash, `withdraw_resumed_copies` ends a copy only if it contains the resumed offset. So it lasts 7 days.

**Fix.** None yet. Not tried: ending a disconnected copy of the same log that lies below a new connection's first position.

**Test.** The expected failure `first_response_resets_later_seek`.
