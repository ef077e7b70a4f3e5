# A reused name had two owners in one group

**Found by** the independent test of stock clients.

**Symptom.** A fork was dropped and created again under a classic member. A second member then got all partitions too, and each record was
delivered twice. A reset of the offsets was accepted while the first member ran.

**Cause.** Scopes were compared by fork ID, which a classic member renews only in JoinGroup. librdkafka continues on the new fork without one.

**Fix.** A classic member counts as a consumer of its subscribed names. The same mistake crossed kinds. A member whose fork is replaced by a topic
is now evicted at its next heartbeat, and rejoins in the primary scope. If a fork replaces a topic that production is still assigned, a join
for that fork starts production's rebalance and waits for it. Evicting the first member in the plain case too was rejected: both would consume
until its next heartbeat. At first that remained for a topic that replaces a fork, so that production would wait for no fork's member. Evicting that member
at production's join does not help, since its fetches name no group. Now production's join gets a retriable error until the member has learnt of its eviction, or its session has ended.
The member is a service's, has the same group ID, and is by then reading the topic.

A production member that subscribed to the name before the topic existed must not be held back, so the topic is left out of its assignment instead. A classic member's record marks that,
also across a failover, and its first heartbeat after the fork's member has gone starts a rebalance. Holding SyncGroup was rejected, since it would stop production's other topics for a dead member's session.

**Tests.** `subscribed_topic_is_withheld_from_production_until_the_member_of_its_fork_has_left`, `subscribed_topic_is_withheld_under_the_consumer_protocol_too`,
`topic_that_replaces_a_fork_gets_no_second_owner`, `member_that_continues_on_a_recreated_fork_shares_its_scope`, `member_whose_fork_is_replaced_by_a_topic_moves_to_the_primary_scope` and
`fork_that_replaces_a_topic_is_revoked_from_production_before_another_scope_gets_it`.

**Cost.** A join compares names instead of IDs (not measured). The first join for such a topic waits for one heartbeat interval, or for the session of a dead member.
