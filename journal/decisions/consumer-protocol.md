# The consumer group protocol (KIP-848)

The options were reasoned about and not measured, except where a test is named. The reference was
Kafka 3.8's `GroupMetadataManager` and librdkafka's `rdkafka_cgrp.c`.

## Keeping forks out of a production group

Under this protocol a new member moves only the partitions that it subscribes to, so one group could
hold consumers of topics and of forks.

| Option | Assessment |
| --- | --- |
| One group for both | A copy of the production application still collides on its instance ID, votes on the assignor, and cannot join while production uses the classic protocol. |
| **The classic protocol's [scopes](consumer-groups.md)** | Chosen. One set of rules, and each scope has its own protocol. |

The classic coordinator puts the scope into the member ID. Here the client generates that ID, so the
table has an index from member ID to scope. A scan of the scopes would run under a lock that
production shares, on each heartbeat of each fork consumer.

A classic member changes its scope by being fenced. Here it first revokes its partitions in the old
scope, and is then moved, so a consumer that started before its fork existed sees no error.

## What is replicated

| Option | Assessment |
| --- | --- |
| The whole membership for each change, as for classic groups | A rebalance has a change for each member, so its bytes grow with the square of the members. |
| Kafka's records: member, target, current assignment, group epoch, topic metadata | Five kinds to keep consistent. |
| **Only the changed members' records** | Chosen. A new coordinator takes each assignment as the previous target. A property test shows that both assignors then change nothing. |

With independent writes, the grant of a partition to B could commit although the removal of A failed,
and a failover would restore two owners. So a scope has one write in flight, which holds all changes
so far, and a failed write's members join the next.

The simulator's scenario passed its 5 seeds and failed within 300: after the faults, one scope had 8 of
12 partitions assigned. The retry of a leave could get `UNKNOWN_MEMBER_ID` while the removal was only in
memory, and a failover then restored the member. That answer now needs a quorum read of the store. The 300
seeds pass with the scenario unchanged.

## Epochs

Kafka raises every member's epoch with each change of the group. That is a write for each member, and a
window in which commits fail with `STALE_MEMBER_EPOCH`. Here an epoch rises only when its member gains
or gives up partitions, and a commit is valid with any epoch since the last loss. Each grant has a new
epoch, so a heartbeat with the previous one shows a lost response, and its list of owned partitions is
not taken as a confirmation.

## Noticing topics

Each member resolves its own subscription, with its own permissions. A production member does that from
the local cluster map, and only when the map's version has changed.

The first version used nothing else, and librdkafka's test `0113 n_wildcard` failed: the first member to
notice a new topic got all of it, and had to revoke half. Copying one member's resolution into the
others' records would let two principals with different grants overwrite each other. So the copy is only
an input of the assignor, until the member has resolved for itself.

## Assignor

Balancing topic by topic moves too much: with loads of 2 and 10 in two topics, a third member takes a
partition from the member with 2. Topics with the same subscribers are therefore one pool.

## Intervals

The owner of a partition learns of a revocation only from its next heartbeat. Holding heartbeats as long
polls would block commits on the same connection. The interval is 3 s, as classic clients' default, and
250 ms for a member that waits for partitions.

## Left out

Kafka can convert a running classic group by translating between the protocols. That would be a third
state machine. A group switches while it is empty, as in Kafka with
`group.consumer.migration.policy=disabled`.
