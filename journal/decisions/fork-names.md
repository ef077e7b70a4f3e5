# Fork names that others expect

## Problem

Topics and forks share one namespace, and a stock client addresses both by name. A review found that an agent could
name a fork after a deleted or planned topic. An administrator's producer then wrote into it, and so did a service
once the agent had shared the fork with it, which needs no consent. The agent read records for which it had no grant.
The same works between agents, with the name of an expired fork.

## Options

They were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| A mandatory prefix or a namespace for each owner | It changes the public interface: a fork has the name that CreateTopics gave it, for every client. |
| Reserve the names that match a grant | A grant for `*` reserves all names. An administrator has no grants, and a grant can come after the fork. |
| Reserve the names of deleted topics | Kept, because it also protects consumers, and clusters without authentication. It cannot know planned names. |
| Administrators never write to others' forks | It leaves services and agents exposed, and removes a legitimate use. |
| The writer accepts the fork first | Chosen. |

The cause is that a name alone does not show what the sender means. An acceptance names the expected owner and is
stored in the descriptor, so it cannot pass to a later fork of that name. The check reads only the descriptor that
the request has already resolved.

Reads need it only for a service, and only under a name that its grant covers: there a fork would feed production
with an agent's records. An administrator still reads any fork, since inspecting them is its job. So an application
that consumes a planned topic should run as a service.

## Patterns

A classic pattern matches all-topic Metadata, which listed an agent's own forks and every fork shared with it. The coordinator matched
no fork. So the two protocols disagreed, and any user could feed an agent's subscription by sharing a fork. Both now use one list: own
and accepted forks. Hiding an agent's own forks instead would break kafka-python, which finds partitions in that list.

The group APIs also took a fork that the sender could see but not read for a missing one. They now refuse its offsets, as Fetch refuses
its records. And a classic leader could assign a fork to production's primary scope, under a name that had been missing; the
coordinator removes it from the assignment. That made it safe to admit subscriptions to missing names.
