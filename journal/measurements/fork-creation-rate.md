# The rate of fork creations

**Problem.** `forklog bench forks --only rate` fell from 42,000 creations a second (`feddc2b`: 46,422, 40,690, 42,422; the baseline:
4,848, 4,506, 4,491) to 29,000 after release 0.1. The goal is 40,000. The benchmark forks one partition of 2,000, with 512 outstanding requests.

## Profile

One run of `perf record -F 999` before the changes, over all processes of `--rate-forks 100000`, with the preload and the drops. The machine was
overloaded (2,491 creations a second), so the profile ranks CPU costs and says nothing about waiting. The `background` threads, which apply the catalog's
commands on each of three nodes, had 51% of 76,263 samples. Their largest symbols outside the kernel:

| Symbol | Percent of all samples |
| --- | --- |
| `memmove` | 1.7 |
| `Catalog::take_checkpoint` | 1.5 |
| `BTreeMap::remove`, two instances | 1.4 |
| B-tree search | 1.4 |
| `Catalog::apply` | 1.4 |
| `memcmp` | 1.3 |
| `check_effect` | 1.1 |
| `check_request_open` | 1.0 |

The last two are little more than a lookup of a random digest in the history of [late requests](../decisions/late-requests.md), then a B-tree of up to 65,536 entries for fork work.

## Options

| Option | Assessment |
| --- | --- |
| Reserve memory for the selected partitions | Chosen (`2e1d131`). A creation reserved 64 KiB and 96 bytes for each partition of its *parent*, 252 KiB in all. That allowed about 120 concurrent creations on a node, and 30 for a principal. A fork of all partitions reserves as much as before. |
| Hash maps for the history and for the results of applied requests | Chosen (`68ae800`). Neither is iterated, so the state and the checkpoint are the same. The history's entries are boxed to keep empty buckets small. Memory and the pause of a resize were not measured. |
| A smaller fixed reservation | Rejected: after the first change, eight times the budget gains nothing. |
| No task for a reservation that need not wait | Not measured. The task keeps the locks of the fork budgets away from production's threads. |
| No copy of the proposal in `CatalogMachine::apply` | Not measured. The function's own samples were 0.15%. |

Three nodes on one virtual machine of 32 vCPUs, builds alternating. With `--set memory_limit_mb=8192` the reservation does not limit either build,
so the second row is the gain of the hash maps alone.

| Creations a second | Before (`d6eac3f`) | With both changes |
| --- | --- | --- |
| Default limit | 27,713, 25,659, 31,227 | 35,318, 30,185, 38,598 |
| `memory_limit_mb=8192` | 30,965, 28,479, 30,793 | 34,425, 29,778, 39,084 |

Pair by pair, both changes gain 27%, 18% and 24%, and the hash maps 11%, 5% and 27%. The reservation's change was not built alone; the larger
limit, which stands in for it, gains 12%, 11% and -1%. The machine's speed drifted by as much, so only the sum is established.

## What remains

Alternating with release 0.1, the result is [35,000 against 46,000](earlier-performance.md#forks-on-an-idle-cluster), so the goal is missed.
A whole run takes 22.1 s of CPU time against 18.4 s. The rest was not bisected. A guess, not measured: each creation still computes several SHA-256
keys, updates the history's eviction queue, and adds random keys to the checkpoint, all on the controller's one thread.
