# One node's `object_deletion_delay_ms` ended the grace period early

**Found by** a review of the code. A shard's leader used its own setting, so one misconfigured node made every backup incomplete.

**Fix.** Before a deletion, the leader asks the shard's other replicas, and uses the longest setting. At least one must answer.

**Test.** `a_leader_with_a_shorter_grace_period_than_its_followers_deletes_nothing_early`.

**Cost.** Protocol 5, and two peer requests for each batch of deletions.
