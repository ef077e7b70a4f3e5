# A resumed old node acknowledged forwarded appends, promotions and commits after a claim

**Found by** a model-written tester: `old_node_acknowledges_forwarded_append`.

**Symptom.** An old node was paused during `claim-objects`, and its store then answered in 1 s. Direct appends waited, but it acknowledged appends from a replay node, a promotion and a transaction's commit.

**Cause.** Only the node that received an append [waited for its read of `owner`](old-cluster-acknowledges-after-claim.md), and a replay node reads none.

**Fix.** The shard's leader waits between the commit and the acknowledgement of an append, a promotion, a link's entry, a transaction's step and a group's change. That is a delay of the response,
so it changes no order and adds no error. A promotion also waits before it proposes, since its retry would report the entry.

**Test.** `resumed_leader_acknowledges_no_write_before_it_has_tried_to_read_the_owner`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `resumed_leader_acknowledges_no_write_before_it_has_tried_to_read_the_owner` with the fix disabled.

**Cost.** While the store hangs, those writes wait up to 2 s after a node's start or a pause of over 4 s, as appends did. Each reads the boot clock once more. Not measured.
