# A commit that was sent after an election was refused as late

**Found by** `test_growing_restarting_and_shrinking_cause_no_client_error`, on a loaded host.

**Symptom.** A synchronous commit of librdkafka, which repeats a commit only twice, failed with `COORDINATOR_LOAD_IN_PROGRESS` while leaders moved.

**Cause.** A request that [can precede the term](../late-requests/late-group-requests.md) is refused once. The coordinator dated its term from gossip, which reports a leader only once it has committed an entry.
For a shard that had been split, it took the time at which it opened the shard. So the attempt after the new leader's last `NOT_COORDINATOR` was refused too.

**Fix.** The term starts when the replica wins its election, or when the node last learned of a split, if that is later.

No delayed commit passes through this. One that is sent after the election can only be overtaken by a request that is sent after the election too. A majority has left the earlier terms by then, so only this coordinator
can commit that request, and its history has it. Likewise, a split is announced only after the parent has stopped changing the groups that move.

The coordinator of transactions still dates its term from gossip, in `shards/src/transactions/admission.rs`. That is safe, and can cost a producer one more attempt.

**Test.** `commit_sent_after_the_election_is_not_refused_as_late`, which also checks that a commit on a connection that was idle since before the election is refused.
On three real nodes, a client repeated its commit on both followers while their leader was killed. The answer after the last `NOT_COORDINATOR` was a refusal in 5 of 5 elections before the fix, and in none of 5 with it.

**Cost.** None. A connection that was idle since before the election still has its first commit refused.
