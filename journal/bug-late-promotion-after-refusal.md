# A promotion appended after its retry got a final error

**Found by** the independent fault test with a history checker. An attempt was delayed on its way to a leader, the operator turned promotions off, and the retry got 403.
The fork's records then entered the topic.

**Cause.** Only a refusal with a report fenced the attempts that had started. An error closed the request in the catalog alone, which a started attempt has already passed.

**Fix.** Every final error after the fork is resolved closes the fork's promotions in the catalog and, if any attempt has started, fences all its partitions first.
A retry that finds the fork dropped has nothing to fence, and a child keeps the fork's tail. So the leader also validates the fork just before it proposes the promotion.

**What remains.** A caller that may no longer read the fork fences nothing, since anybody could then interrupt another user's promotion. An entry that a leader has proposed when the fork is dropped still commits.

**Test.** `promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_got_a_final_error`.

**Cost.** Such an error takes a catalog entry and one entry in each shard, and is retriable while a shard has no leader. Each promoted partition takes one more validation; not measured.
