# A topic had two owners in an agent's group

**Found by** the independent tests of stock clients and of the interfaces.

**Symptom.** One member subscribed to a topic, and another to that topic and a fork. Both got all of the topic's partitions. A reset of the topic's
offsets was accepted under the second.

**Cause.** A mixed subscription went to a fork scope, and scopes were compared only by their forks.

**Fix.** In an agent's namespace, topics and the primary scope take part in that comparison, for joins and for commits without membership. One scope for
the whole group was rejected: an agent's consumers of unrelated forks would rebalance and fence each other.

**Tests.** `agents_members_that_share_a_topic_or_a_fork_share_a_scope` and `agents_members_divide_a_topic_when_only_one_also_consumes_a_fork`.

**Cost.** A subscription that would connect an agent's topic scope and fork scope is refused, as one that connects two fork scopes was.
