# A promotion appended after its retry got a final error

**Found by** the independent fault test with a history checker. An attempt was delayed on its way to a leader, the operator turned promotions off, and the retry got 403.
The fork's records then entered the topic.

**Cause.** Only a refusal with a report fenced the attempts that had started. An error closed the request in the catalog alone, which a started attempt has already passed.

**Fix.** Every final error after the fork is resolved closes the fork's promotions in the catalog and, if any attempt has started, fences all its partitions first.
A retry that finds the fork dropped has nothing to fence, and a child keeps the fork's tail. So the leader also validates the fork just before it proposes the promotion.

That left a caller who may no longer read the fork, and an entry that was proposed before the drop. The catalog now records who started each fork's
promotions (`RecordPromotionStart`), and keeps that for the last 4,096 dropped forks. A request that cannot resolve the fork fences the attempts up to its own
principal's last start, so nobody can interrupt another user's later promotion. An attempt is authorized again after its start, since that can follow the retry.

A retry that fails to authenticate never reaches the promotion. So before a node finally refuses a login, it fences the attempts that this name started before its user last changed,
or before its user or branch was dropped. A wrong password for a valid credential therefore stops nothing. The node remembers what it has fenced, so repeated failures write nothing.
Such a refusal costs a second query of the controller, and is retriable while a shard to be fenced has no leader.

The configured administrator has [its own fix](promotion-after-failed-admin-login.md).

**Tests.** `promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_got_a_final_error`, which no longer waits after a drop, and
`promotion_that_is_delayed_between_nodes_appends_nothing_after_its_caller_lost_the_fork`, and
`promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_failed_to_log_in`.

**Cost.** Such an error takes a catalog entry and one entry in each shard, and is retriable while a shard has no leader. Each promoted partition takes one more validation; not measured.
A catalog command, a checkpoint key and three peer requests are new in protocol 5.
