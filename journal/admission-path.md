# One admission path

**Problem.** The memory limit measured the process and shrank caches, but only fork requests and fork responses waited
for memory. Four ordinary floods passed a limit of 256 MiB. `tests/test_memory_limit.py` runs each on three nodes beside a
production producer.

| Highest `VmHWM` of a node, MiB | `04265a5`, release build | `c5e2e92`, dev build |
| --- | --- | --- |
| 20 agents each create 300 forks of 2,000 partitions in one call | 1,976, and forks were refused | 121, with eight listings afterwards |
| 60 first frames of 15 MB from an agent | 816 | 71 |
| The same from a service | 747 | 83 |
| 30 producers of one 15 MB batch | 348 | 225 |
| 60 consumers rewind 48 partitions | 380 | 208 |

Each figure is one run on a busy host. In the second column each node had a cgroup of 256 MiB, and none was killed.

## Causes

- CreateTopics was charged as one request, and ran 256 entries at once, each with several copies of every partition.
- Without SASL, the client ID is inside the frame, so a first frame counted as production, which had no budget.
- HTTP had its own table of costs and its own semaphore. The same administration request cost an eighth over Kafka.

## Design

`LogAccess::admit_fork_work` charges time, and `LogAccess::reserve_memory` charges bytes. Every front end calls these two.

| Option | Assessment |
| --- | --- |
| One budget for each class | A creation holds memory while its point query waits for more, which deadlocks. Not measured. |
| A budget for each use, acquired in a fixed order | Chosen. The shares add up to more than the limit leaves, and the caches shrink if several are in use. |
| Fewer concurrent entries in one request | Does not bound the number of requests or their width. Not measured. |
| Reserve a frame as its bytes arrive | Incomplete frames can fill the budget, and then none completes. Not measured. |
| Let a stalled client keep its buffer outside the budget | Release 0.1 did so for services. It has no bound. |
| Close a stalled connection while others wait | Chosen. Each stalled holder delays the waiters by up to 2 s, so requests of 2 MiB or more have their own budget. |

A fetch from segments takes a quarter of the free budget, so responses shrink before any waits. A plan does not know the size
of a sealed batch, so the estimate uses the largest batch of the connection's last read, and at first 16 MiB or the chunk.

Requests of up to 32 KiB and fetches from the write cache reserve nothing. A larger production request costs a semaphore
operation and two allocations. That CPU time was **not measured**.

## What the first version missed

`e0de172` had the budgets alone.

- The flood of batches reached 262 MiB in one run. The metrics showed up to 111 MiB of freed pages: with a background
  thread, jemalloc also keeps freed allocations of over 8 MiB for the decay time. They are now returned at once. The highest node
  of 12 runs had 219 to 252 MiB before, and 209 to 227 after. The flood took 2.9 to 3.6 s before, and 2.6 to 3.1 s after; the runs did not alternate.
- Listings of 600,000 partitions, one at a time, took a node from about 90 to 235 MiB. Encoding one topic at a time gave 121 and 128.
- A first test of rewinding consumers passed on release 0.1, with 226 MiB. It had 192 MB of history and four start offsets; the
  present one has 864 MB and twenty.

## Not accounted

- A request is charged by its frame. Decoded, it can take up to 20 MB.
- Kafka responses other than Fetch and a fork connection's Metadata reserve nothing.
- A stalled production reader keeps up to 16 MiB of batches alive after the write cache evicts them.
- A service's first request on a connection returns its production memory once it proves to be fork work.
- Peers' frames are bounded only by their senders' budgets.
- Replication-thread time is charged by constants for a request and a partition, not by measurement.
