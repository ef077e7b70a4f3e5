# In a general overload, healthy nodes counted as slow (partly fixed)

**Found by** a model-written developer, in the logs of [the measurement of a rack's loss](follower-lags-on-saturated-links.md).

**Symptom.** While all nodes' links were saturated, the controller marked healthy nodes as slow, and also nodes that had just been killed. The healthy nodes' leaders stepped down.

**Cause.** A node is slow if its fastest round trip is [twice the median node's](../../decisions/slow-nodes.md). In a trace of six real nodes with equal links, round trips ranged from 30 ms to 10 s.
They show the batches that are queued, and not a link's rate. Some nodes had an idle link, or no sample at all, which kept the median low. Any node without such a link then looked slow.
The simulator did not show it in one short run: it limits each connection separately, and its round trips were even.

**Fix.** The detector also takes the saturated links of the last six rounds. It ignores those of nodes that look slow, so one slow node or rack is no overload.
If at least half of the other nodes have a saturated link among themselves, each round trip counts only above twice the longest of those links. Disks and CPUs count as before.

**Measurements.** Six nodes with 12 shards had 10 Mbit/s in both directions, and librdkafka offered 1.5 times that for 45 s. The host's load average was 80 to 210.

| Build | Leaders that stepped down | Acknowledged MB/s |
| --- | --- | --- |
| Without the fix | 4, 13 | 1.7, 1.5 |
| With it | 0, 1, 0 | 2.0, 1.8, 2.0 |

**What remains.** In one of those three runs, three nodes still counted as slow for some seconds. The likely cause is that too few links were reported as saturated then.
A node whose outbound link has a tenth of the others' rate is not found in an overload, with or without the fix (one run each). Its responses as a follower wait no longer than the others' queues.
The simulator showed the same at a twentieth. That needs the links' rates, which no node reports. The killed nodes' marks were not traced.

**Tests.** `overload_makes_no_node_slow_whose_round_trips_are_like_those_of_other_saturated_links` and `saturated_links_of_slow_nodes_and_one_further_link_are_no_overload`.

**Cost.** In an overload, a slow link must be slower than before to be found.
