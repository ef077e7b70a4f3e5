# A slow inbound link, or a second slow link, kept a node's leaderships

**Found by** model-written testers who checked [the send window](saturated-links.md): `slow_inbound_link_keeps_leadership`, and a run that slowed two links in turn.

| Symptom | Cause | Fix |
| --- | --- | --- |
| At 2 Mbit/s towards one node, it was named as slow, but led its shards for as long as the fault lasted | Its followers' responses queued behind their own appends to it, so none was in sync for a transfer. It stepped down only if its own outbox was saturated. | Responses also take the bulk lane while the window is full. A demoted leader also steps down if no quorum is in sync, or if a transfer has timed out. |
| A link that became slow within 30 s of another node's demotion delayed appends for 19 s | The recovered node kept its position, since the cluster allows one displacement in 30 s | A node whose network is the only slow resource displaces at once, unless it was itself demoted within that time. |
| In the simulator, a demoted node got a shard back after 3 s | It stayed the second voter. The third won the election, and handed over to the first one above it that was in sync. | A demotion makes it the last voter. |

The detector and the catch-up limits ignore the copy of a response, since only the main lane shows the delay of appends. Otherwise a network with fair queueing would hide a slow link.

**Rejected,** by reasoning. Letting every slow node displace a recovered one: that made leaderships [move 13 times a second](../../decisions/slow-nodes.md) on 60 machines.

**Result.** At a load average of about 200 on 32 cores, the first script saw the handover after 4.9 s and 9.9 s. In three further runs, appends to the slow node's shards paused for at most 1.2 s,
and those to the others for 0.1 s. Without the fix, one of its shards took 10 appends in 25 s. With the second link, the longest append took 3.9 s instead of 18.7 s (one run each).

**What remains.** A node that becomes slow again within 30 s of losing its position to another waits for that time. During an upgrade, a link to a node of release 0.4 has no window, and appends
to a slow leader's shards waited 18 s in one run.

**Tests.** `node_whose_inbound_link_is_too_slow_stops_leading`, `only_slow_link_displaces_a_recovered_node_at_once_unless_it_has_just_had_its_turn`, `node_whose_link_is_too_slow_for_its_load_stops_leading`.

**Cost.** While a window is full, each response is sent twice. A demoted leader more often steps down, which leaves its pending appends with an unknown outcome. Not measured.
