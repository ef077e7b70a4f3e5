# Round trips in the creation of a fork

**Problem.** Creating a fork of one partition took 1.3 to 2.2 ms on an idle cluster, against a goal of 1 ms. It was five round
trips in a row and one sync: client to node, node to the shard's leader, its quorum round, node to the controller's leader, and the
commit. No sync is avoidable; there is only the one.

| Option | Assessment |
| --- | --- |
| No quorum round for a point below the log's end | Chosen. Committed records never change, and the catalog corrects a stale start, so this does not depend on the lease's clock. |
| The client asks the partition's leader | Chosen for forklog's own client, when it is already connected there. |
| Metadata names the controller's leader as Kafka's controller | Would save stock clients one trip, but sends every agent's connection and every point query through the busiest node. Not measured. |
| The lease for a point at the end | Would save one trip, but makes a fork's contents depend on clock rates. Not built. |
| The requesting node collects the quorum's terms itself, beside the query | Would save the same trip without clocks, but is a second implementation of the quorum, with joint configurations and recovering replicas. Not built. |

`forklog bench forks --only width --samples 500`, three nodes on one virtual machine of 8 cores, builds alternating:

| p50, ms | `d91b3c8` | `c5bc1ad` |
| --- | --- | --- |
| One partition, at the end | 1.24, 2.22, 2.06 | 1.70, 1.59, 1.58 |
| One partition, by timestamp | 1.32, 2.04, 2.01 | 1.44, 1.28, 1.28 |

The machine's speed changed between runs by more than the gain, so the client's choice is not established. Within one
run, skipping the round saves 0.3 ms. Three trips and the sync remain, and the goal is missed.

Two other measurements were of the benchmark. The creation rate fell to 10,000 a second on machines of any speed,
because the preload counts as production for 5 s, during which forks are paced; the benchmark now waits. And drops ran at 4,000 a second
because each waited for the previous response; overlapped like creations, they run at 35,000 to 40,000.
