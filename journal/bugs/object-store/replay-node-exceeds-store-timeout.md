# A replay node reported a hung store only after 30 to 40 s

**Found by** the independent test of replay nodes. The documented bound is 10 s.

**Cause.** The node waited 10 s for the store, and then asked three replicas in turn, each of which waited as long.

**Fix.** The origins of a chunk are [hedged](../replay-nodes/hung-follower-stalls-replays.md), and a reader waits at most 10 s for a fill in a cluster with a store. The fill goes on,
so a paced one is not lost. An HTTP read that another replay node has failed after that time is not repeated locally.

**Test.** `a_replay_node_reports_a_hung_store_within_its_timeout`. **Cost:** with a store, a miss that pacing delays by over 10 s gets a retriable error.
