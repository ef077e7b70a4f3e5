# The rate of a rebuild

**Problem.** With [four Raft peers](few-peers.md), only four nodes have a dead node's 24 replicas. Each sent `move_rate_mb` in all, so a rebuild without an
object store was computed to take 7 to 9 hours at full scale, instead of 70 minutes.

| Option | Assessment |
| --- | --- |
| More sources | No other node has the records. A third replica on a distant node would bring the peers back. |
| No limit on the sources, only on the destinations | Each source would send 384 MiB/s, more than a test machine's link. The congestion limit is either on or off, so the link would be congested most of the time. Not measured. |
| **Chosen:** additive increase from `move_rate_mb` to six times that, and halving at congestion | It applies only to shards with a dead voter, so drains and balancing keep their limit. It needs no new message. |

## Measurements

`measure_rebuild.py --node-mb 300` with `move_rate_mb=1`, in tmpfs, one run each:

| | Release 0.3 | Four peers, fixed rate | Four peers, rising rate |
| --- | --- | --- | --- |
| 60 nodes | 58 s | Not run | 88 s |
| 30 nodes, on a busy host | 58 s | Unfinished when the run's 120 s ended | 87 s |

The rate is still rising when so short a rebuild ends. The factor was expected to give about 55 s; why it gave less was not traced. On the ring, the two nearest peers have 16 of the
shards each, and sources take equal turns, so those two decide the time. Not measured: full scale, and production's p99 while a source fills its link.

Ten seconds after the kill, the survivors led 8 or 9 shards each, with both placements.
