# Forwarding appends from replay nodes

Tails stay in their root's shard, so a replay node must pass each append to a leader. The existing `DirectAppend` drops the producer's evidence, and
peer calls run concurrently. Options without a figure were reasoned, not measured.

## What is sent

The finished Raft entry: items, batches and digests. The storage node neither decodes Kafka, nor decompresses, validates or resolves a name. It admits the entry,
dates it and proposes it, through the same `LogAppender` as its own clients. Forwarding the Kafka request would have left all of that work there.

## Order

| Option | Result |
| --- | --- |
| One total order for each leader, with one response for each message | The leader admits by principal and can hold an append for 8 s. One throttled agent would stop all others. |
| An order for each principal | 3,000 agents can share one user, and would then be admitted one at a time. |
| One connection and one sequence for each leader, and an order for each client connection (chosen) | The same concurrency as direct clients have. The messages that are ready together still share a write. |

| After a failure | Result |
| --- | --- |
| Send again, and let the leader deduplicate by sequence | The leader would keep responses, and lose them in an election. |
| Never send again (chosen) | The client gets REQUEST_TIMED_OUT or NOT_LEADER_OR_FOLLOWER, as from a storage node, and the shard recognizes its retry. So a gap in the sequence is normal, and only a lower number is refused. |

The sequence does not order two leaders' streams. An entry can be delayed on its way to node 1, its successor commits on node 2, and leadership returns to node 1.
So each entry names the term that the replay node saw, and only that term's leader proposes it.

Each stream has 4 MiB in flight at most, shared fairly among principals. That bounds a storage node's memory, which the replay nodes' request budgets would not.

## Wide forks

3,000 keyed records of 1 KB into a fork of 2,000 partitions; three storage nodes, 48 shards and three replay nodes on one busy machine; a development build; clients on their defaults.
Three runs, alternating with the same client on the storage nodes.

| Client | Batches | Raft entries | Messages | Seconds through replay nodes | Seconds direct |
| --- | --- | --- | --- | --- | --- |
| librdkafka | 1,534; 1,531; 1,529 | 1,533; 1,531; 1,528 | 1,414; 1,376; 1,357 | 0.30; 0.62; 0.64 | 0.36; 0.28; 0.88 |
| kafka-python | 1,902; 1,849; 2,163 | 417; 410; 591 | 37; 45; 51 | 0.91; 1.29; 1.56 | 1.04; 1.35; 1.29 |

The times differ by less than the machine's noise. A wrong guess was that merging a connection's queued appends would help librdkafka. It sends one partition in each request and keeps five
in flight, and five requests rarely share one of 48 shards.

Merging across connections was not built. The wide forks of `freight` bring a shard about 50 such batches a second, so an entry would have to wait 20 ms for a second one. With five requests in flight, that wait would
slow each agent severalfold.

## A false alarm

A reduced `freight` run (300 MB of history, 1 MB a replay) finished no task with replay nodes, and all without. The benchmark had given each node 32 MiB. With 256 MiB, all 100 tasks finished through
replay nodes, at 25 MB/s of fork appends. With 32 MiB, further runs finished 6%, 0% and 0% with replay nodes, and 71% and 1% without, on a machine whose load average was 30 to 110.
In both cases the write cache was full and the leaders refused fork appends. Whether replay nodes make that state likelier is not known.
