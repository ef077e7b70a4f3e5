# The backlog of wide fork appends

**Problem.** In the first soak, agents backed up on one node from minute 10, with 250 to 400 queued cold reads and 2 to 4
times more bytes read than delivered. The suspects were the collector, holes in segments, and small chunks.

## Finding the trigger

A 15-minute soak of `24f58d0` sampled each node's metrics, threads and disk every 5 s. Four of six nodes backed up, one of
them in the second minute, before anything was collected. Two recovered. Each node was in one of two states:

| For each node | Healthy | Backed up |
| --- | --- | --- |
| Queued fork reads | 0 to 3 | 116 to 158 |
| Block cache hits a second | About 100 | About 1,000 |
| Refused fork batches a second | 20 to 130 | 2,300 to 3,200 |
| Bytes read for each byte delivered | 1.05 to 1.15 | 1.5 to 1.6; 3.9 while almost nothing was delivered |
| Read by the collector, MB/s | Up to 0.7 | The same |

So the collector and the layout were wrong guesses, and the hits and refusals pointed at appends. A fork with
`fork.history.ms` or `fork.timestamp` resolves each partition's prefix at its first append, with a cold read. A wide fork has
about 260 such partitions on a node, and a request looked them up one after another. With 100 reads queued, each took about
0.1 s, so the request passed its 8 s deadline, all its batches were refused, and the retry began again. Each such
agent kept one read in the queue, which kept the queue long.

The state began whenever reads queued for other reasons. A node served about 1,200 reads a second at a depth of 2, although
its device took 0.28 ms for each, and the demand was 800 to 1,100. A machine that lost a third of a core to its host was
enough. The minute was a coincidence.

## Options

| Option | Assessment |
| --- | --- |
| Cache resolved prefixes on the node or connection | More state with a budget and a lifetime, although the tail already stores the result. Not measured. |
| Resolve only the fork point for an append | Fetch responses state the log's start, so reading the tail back would still look it up. Not measured. |
| Stop the lookups at half of the deadline, and append what is resolved | Chosen. No read is repeated, because the tail remembers it. |
| The same, with 32 lookups at a time | Failed the new scenario: a lookup is up to three reads in a row, and on a slow disk none of the 32 finished in 4 s. It is 4. |

The read scheduler was [rewritten](isolation-control.md) at the same time, and no soak has one change without the other. With
both, a 7-minute soak refused at most 3 batches a second for each node until one node
[ran out of memory](memory-limit.md#the-limit).

## Pins

Each shard asked for the pins of each dropped fork, and received and committed those of all 2,000 partitions, 48 times
too many. The pin table is now keyed by shard. Having the shard name its partitions instead would be unsafe: a tail can be
created, inherited and its fork dropped between the listing and the table.

## Forks that expired under a slow task

At three times the fork rate with 15 s leases, tasks found their fork missing when they began to write. The benchmark was
at fault: a task left its new fork unused while it replayed an idle one, and tasks took 15 s at the median. Now it
lists an offset of its forks meanwhile, and a fork that is missing within its lease of such a use is a failed check.

| Six nodes of `8225d22`, one run each | The old benchmark | The new one |
| --- | --- | --- |
| Kept error messages that name a missing fork | 25 of 30 | 0 |
| Forks that expired within their lease | Not checked | 0 |
| Delivery p99, s | 1.8 | 9.1 |

Both runs asked for 1,350 MB/s of replay from three generator machines, which receive about 230 MB/s each. Production's clients
shared those machines and queued behind the replay, while the servers' appends took 5 to 13 ms on average. In the second run
some consumers fell more than the 15 s of retention behind, and 9 checks of delivery failed, each with its `OFFSET_OUT_OF_RANGE`.
A node does not see a queue in front of a client, so it does not pace forks for it.

## The check that excused too much

`a924fec` stopped counting a late comparison with the topic as a failed check. It was less strict than it said: the error that
it excused also stood for a corrupt batch, and it did not look at whether retention had passed. Now only an out-of-range error is
excused, after the margin, and only if the topic's start is past the prefix.
