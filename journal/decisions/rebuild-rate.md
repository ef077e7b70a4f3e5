# The rate of a rebuild

**Problem.** With [four Raft peers](few-peers.md), only four nodes have a dead node's 24 replicas. Each sent `move_rate_mb` in all, so a rebuild without an
object store was computed to take 7 to 9 hours at full scale, instead of 70 minutes.

| Option | Assessment |
| --- | --- |
| More sources | No other node has the records. A third replica on a distant node would bring the peers back. |
| No limit on the sources, only on the destinations | Each source would send 384 MiB/s, more than a test machine's link. The congestion limit is either on or off, so the link would be congested most of the time. Not measured. |
| **Chosen:** additive increase from `move_rate_mb` to six times that, and halving at congestion | It applies only to shards with a dead voter, so drains and balancing keep their limit. It needs no new message. |
