# Consumer groups: scopes and failover

All options here were reasoned about and not measured. `crates/groups/tests` covers the chosen
behaviour against a fake backend.

## Keeping fork consumers out of a production group

An agent runs a production application on a fork, with the production group ID and possibly without
an agent principal. In Kafka its JoinGroup would rebalance the production group, and its instance ID
would fence a production member.

| Option | Assessment |
| --- | --- |
| Namespaces by principal only | Does not cover a client that is not identified as an agent. |
| Refuse a fork subscription in a group with production members | If the agent joins first, production is the one that is refused or rebalanced. |
| One scope for all fork consumers of a group | Agents on unrelated forks rebalance each other. |
| A scope for each set of fork IDs (a hash) | The first plan. Members that subscribe to {A} and to {A, B} get different scopes, so each partition of A has two owners that overwrite each other's offsets. |
| **A scope for each set of members that share forks** | Chosen. A join scans the group's fork scopes. A subscription that would merge two scopes is refused, which is simpler than merging two generations. |

Only JoinGroup carries the subscription, so the scope is a suffix of the member ID. All scopes of a
group are in one shard, because FindCoordinator knows only the group ID.

A missing name may be a fork that does not exist yet or any more, so its consumers get a scope of
their own. That leaves a race: if a production topic is created between JoinGroup and SyncGroup, the
leader assigns its partitions outside the primary scope. The coordinator therefore rejects any
assignment of partitions in that scope and rebalances, which moves the members.

Refusing every subscription with an unconfirmed name would make a production group with one deleted
topic depend on the controller. So names that the primary scope already subscribes to are accepted,
and a primary member with an unchanged subscription is never resolved again. An empty primary scope
once accepted them too; see `journal/bugs/groups/unconfirmed-fork-in-production-group.md`.

## Loading after a failover

| Option | Assessment |
| --- | --- |
| Load a group on its first request | A group that nobody contacts keeps its stored members, so its offsets never expire. Evicting a group races with its pending write. |
| **Load all memberships of a shard when its term starts** | Chosen. One quorum read that clones reference-counted memberships. Heartbeats and joins need no further read. |

That needs a signal of leadership changes, `GroupBackend::wait_for_leadership_change`.

A static member that restarts into a rebalance learns its new member ID before that ID is stored.
The first implementation fenced it after a failover in that window, which is fatal to a client. Now a
restored member fences others only once it has contacted the new coordinator. Until then they get
`UNKNOWN_MEMBER_ID` and rejoin.

## Offset expiry

Kafka expires the offsets of a group that never had members one by one. Here a group expires as a
whole, 7 days after its last member or commit, which never deletes earlier than Kafka does. It allows
an exact index with one entry for each idle group. An index of lower bounds, corrected lazily, would
differ between a replica restored from a checkpoint and one that applied the log, and with a bounded
number of deletions for each command their states would diverge.
