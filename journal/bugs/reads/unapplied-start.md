# A request was answered between the two commits of a trim

**Found by** a review for forks with `fork.history.ms`, and by the independent test of leads for retention.

**Symptom.** A parent showed 100 records and its new fork 40. Records that were read after `retention.ms=-1` was acknowledged were deleted seconds later.

**Cause.** The catalog commits a start before the shard. A creation waits for the shard, but its repetition could not tell a trim from a history limit, and did not wait. A change of configs never waited.

**Fix.** Both wait until the topic reports the catalog's committed starts (`GetStartOffsets`). A change that only lowers retention does not wait.

**Tests.** `creation_with_a_history_limit_does_not_succeed_before_the_parent_has_applied_its_start`, which also raises retention.

**Cost.** While a trimmed partition has no leader, a rise of retention takes effect, but gets a retriable error after 5 s. Protocol 5.
