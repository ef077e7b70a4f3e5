# The command repeated a deletion or a reset after a later commit

**Found by** the independent test for further instances of known causes.

**Symptom.** The response to `group drop` or `group delete-offsets` was lost, a consumer committed, and the command's retry erased that commit. `reset-offsets` did the same, also in a newer topic of that name.

**Cause.** Kafka's requests have no ID, and the client repeated them after any retriable error. The retry is a new request, so the coordinator cannot refuse it.

**Fix.** The client reads the offsets first. Once an attempt may have run, it reads them again: it repeats the request if they are unchanged, succeeds if they are the intended ones, and otherwise
fails with an unknown outcome. A missing offset carries its log's epoch, so a newer topic counts as a change. Never repeating was rejected, since a replay node's `NOT_COORDINATOR` can hide a lost response, and
every failover would fail the command.

**What remains.** A commit that restores exactly the earlier offsets, or that is applied between that read and its response, is not noticed. Stock admin clients retry as they do with Kafka.

**Test.** `change_whose_response_is_lost_does_not_undo_a_later_commit`.

**Cost.** One more OffsetFetch for a deletion. Dropping a group with offsets in forks needs the controller.
