# After a crash, a closed consumer's first response resets a later consumer

**Found by** two independent tests of [the fix for skipped records](../reused-names/reused-name-skips-records.md), which caused it.

**Symptom.** A consumer followed a busy fork across the kill of its leader, and closed at offset 1,070. After a reuse of the name, a new consumer with that client ID sought offset 37, and was reset to the end.

**Cause.** A position that kept moving kept its first copy on the peers, and only its node knew that the copy was old. After a crash, `withdraw_resumed_copies` ends a copy only if it contains the resumed offset. So it lasted 7 days.

**Fix.** Every 250 ms, the copy of a moving position shrinks to the offsets that it shares with the position. Once it is empty it refuses nothing, but other nodes still ask the reader's node for the exact position.

**Rejected.** Ending a disconnected copy that lies below a new connection's first position. It can belong to an idle consumer with the same client ID, which would then skip records.

**Test.** `scenarios::first_response_of_a_moving_reader_is_not_refused_in_the_next_log_after_a_crash`.

**Cost.** At most two more changes of a copy each time that its reader starts to move; not measured.

**What remains.** A copy follows its position by up to 250 ms. A crash in that interval keeps the earlier response, since the peers cannot tell that reader from an idle one (`idle_consumer_resets_other_seek`).
