# Misses of a small replay cache

## Problem

With a cache of a quarter of the history, `freight` finished 2 to 69% of its tasks. [The guess](compact-history.md#small-caches) was that every miss waits for the cache's one writer.
Timers around each wait showed that this was wrong: on a quiet host a miss waited 0.44 ms for it. There were two other causes.

**Tiny fills held all permits.** Each fill took one of 16 permits, whatever its size. Reading back a wide fork misses about 1,550 tails of 2 KB, and each takes three paced
calls to a storage node. Replays and first records queued behind them.

**Every missed byte was written, and soon removed.** 262 MB/s of misses raised the mean WAL sync on the shared disk from 0.5 to 1.2 ms. The storage nodes then slowed the agents' appends,
whose backlog refused forks. On a disk of its own, those writes would only wear it out.

## Decisions

A fill reserves its bytes, from 16 KiB to 1 MiB, so a thousand tiny ones can wait at once.

| What a full cache writes | Assessment |
| --- | --- |
| Every miss | Above. |
| An entry at its second miss | Not measured. It needs a key for each entry of one capacity, and doubles the misses of new history, which every warm cache has. |
| One miss in eight, at random | Not measured. New history would be fetched eight times. |
| One byte for every eight that are read, with a burst of one capacity (chosen) | The designed load misses one byte in 30, so it writes them all. One counter. |

A miss that is not written stays in a small FIFO in memory, because its reader can come back for the rest of its blocks, and read-ahead has no reader yet.

## Results

`freight --nodes 3 --replay-nodes 2 --history-mb 700 --idle-forks 0 --replay-cache quarter` with a `file://` store, on a host with a load of 60 to 100. One run each.

| Build | Replay, MB/s | Written / missed, MB/s | First record p50, p99, ms |
| --- | --- | --- | --- |
| `a58cf198` | 199 | All of 146 | 136, 2,986 |
| The write budget alone | 114 | 28 / 96 | 2,257, 10,895 |
| Also fills by size | 221 | 49 / 221 | 38, 262 |

**The tasks still do not finish in that layout.** After both changes, two runs finished 30 and 14 of 83, because a storage node's memory was exhausted. With a limit of 256 MiB, each of the three holds every
tail, and `other_heap` reached 170 MB. [Its causes](#the-storage-nodes-memory) were found later. Without wide forks it stayed below 83 MB and replay reached 443 MB/s, but a slow disk then held up the appends.

With six storage nodes of 450 MiB and 1,000 MB of history, one run finished 83 of 83 tasks at 451 MB/s. It missed 433 MB/s, and wrote 104, provisional chunks included.

## The storage nodes' memory

A sampling heap profile of that layout, with 300 MB of history and 17 s of agents, found no leak. A node of 256 MiB refuses forks from about 195 MiB outside its caches and mapped files.

| Part | MiB |
| --- | --- |
| Before agents start: heap outside the caches; allocator metadata, fragmentation and stacks | 45 to 70; 25 to 45 |
| Tails of about 23 wide forks, with their local copies and chunk lists | About 20, and growing with each fork |
| Producer states, mostly production's | 16 |
| Waiting requests of the replay nodes | Up to 21 in the samples; `other_heap` had a peak of 50 above its trend |

Only the last row was a bug, and needs a store. A paced miss counts as delayed after 250 ms, gives up its permit, and its fetch then starts the reads of all other partitions.
So reading back one wide fork put thousands of requests of about 12 KB on a storage node, outside every budget. A fork now has at most 32 fills at once, which keep that permit.
A lower limit of requests on a peer connection was rejected, since reads of a hung store would fill it (not measured).

| Build, on a host with a load of 45 to 130 | Tasks refused, of 117 |
| --- | --- |
| Before; the first two with the profiler | 49, 19, 35; 0 with `fork_threads=2` |
| `ab61ef91` | 19, 0 |

**The layout still exhausts its memory,** with `other_heap` at up to 138 MiB, and those runs were not profiled. Each of three nodes holds every tail, about 0.8 MB for each written wide fork, so `freight`'s
100 such forks a minute cannot fit for long. Paging idle tails out to disk is the next design.

Written forks alone also pass the limit. On `d11c9168`, three nodes of 256 MiB with a store and no other load got one record of 200 bytes in each of a fork's 2,000 partitions, one fork after another.
Their peak stayed at 228 MiB up to 110 forks, and was 278 to 291 MiB at 120. It then fell, and fork 208 was refused. Production still appended, and a fork was accepted 7 s after the others were dropped.
`wide_forks_exceed_memory` had 287 MiB after 118 forks. Each is one run on a host with a load above 100. The jump is not profiled; checkpoints of all shards at once are a guess.

## A failed exchange of backlogs

It cleared the known backlogs, so a timeout admitted new forks in overload. They now stay for 4 s. That was the suspect for one failure of `overloaded_node_refuses_forks_and_finishes_every_replay_without_an_error`,
but that scenario injects no fault that fails an exchange, and its failure was not reproduced.
