# On saturated links a follower fell ever further behind, and a failover waited for it

**Found by** tracing what [the send window](saturated-links.md) had left of `saturated_link_blocks_elections`.

**Symptom.** After a rack's loss, shards took no append for 12 s. After a longer overload it was 21 s.

**Cause.** A commit needs one follower. Once the other was out of sync, it counted as catching up and yielded to production, so its lag grew for as long as the overload lasted.
After a failure, the shard needed that follower. A new leader also waited behind a batch of 1 MB for each round trip, and shared its link equally with the node's working shards.

**Open:** the lag has no bound. Two attempts to bound it failed, and are described below. These changes remain:

- The appends for a new leader's first commit overtake other shards'. Raft repeated the first of them, up to 1 MB, when a heartbeat response overtook the follower's sync. Such a response is now marked.
- No transfer to a preferred leader starts across a full link. By the code and the statuses, it timed out, and the next term's first commit then waited for all queued client requests.
  A slow leader steps down only if responsive followers can elect another. It used to count a dead one.
- The status names a dead replica as one to start, and saturated links as the cause of a lag or of a late first commit. It had told the operator to check the dead nodes' disks.
- A saturated lane drains and measures its shortest round trip again every 32 election timeouts, except in an overload, where that would include the other lanes' queue.
  A node takes the network for overloaded if its own and the reported saturated links have no single peer in common.

Two earlier changes remain:

- A voter that was caught up within 16 election timeouts, and waits for its link, keeps its full window.
- Responses and a new leader's first entry also take the bulk lane while the window is full.

**Failed: pausing appends** (`e4ce2198`). Appends to the followers that were ahead paused until a lagging voter had caught up. For up to 5 election timeouts, a node's shards also paused while a new leader's first commit waited for the network.
Both pauses required a queueing delay in every heartbeat to the followers that were ahead, so that one slow follower would delay no commit.

A model-written tester disproved that with `slow_follower_stops_commits`. One follower's link dropped to 2 Mbit/s, and the other's delay rose by 20 ms. The shard committed nothing for 9.6 s in 3 of 3 runs, where release 0.4 took at most 0.1 s.
At 5 Mbit/s the pauses repeated, and took 21 of 25 s. The delay was measured against a minimum that never rises, so a longer route counted as congestion for good. So did traffic that a pause does not reduce, such as consumers' reads.

The pause for a first commit used the same condition, so one shard that needed a slow follower could stop the node's other shards. That follows from the code, and was not reproduced. Both pauses were deleted.

**Failed: pacing a shard by its slower voter** (`6159be96` and `9d7916c0`, measured in `35d058b0`). In an overload, the faster follower got only what the slower voter would have within an election timeout, and at least one message.
A larger lag shrank while commits went on at half of that voter's rate. A shard kept a quarter of its recent peak, or of the mean of the node's replicas, and left a slower voter behind. Every responsive voter kept its full window.

It met the goal of 5 s at 50 Mbit/s and at 25 Mbit/s outbound, where gaps had reached 15 s ([table](#with-pacing)). It cost up to 16% of the throughput, and gave longer gaps before a loss:
at 25 Mbit/s in both directions, 13 to 16 shards had one above 5 s, against 3 to 9.

A model-written tester then showed, with `slow_follower_and_burst`, that a single fault throttled healthy nodes without recovery:

| Fault | With pacing | Without it | Cause |
| --- | --- | --- | --- |
| Three nodes at 100 Mbit/s take 5 MB/s. One follower's inbound link drops to 30 Mbit/s. Then comes a burst of 30 MB, or a pause of 3 s of the other follower | 2.8 to 3.8 MB/s from then on, in 6 of 6 runs. After 115 s the latency was 44 s, and still rose | Recovery within 10 s, as in release 0.4 | The burst saturates the healthy link, which counts as an overload for 4.8 s. Pacing builds a backlog, whose drain saturates that link again |
| Three racks of two nodes take 10 MB/s. One rack's inbound links drop to 16 Mbit/s | As little as 1.6 MB/s, and a latency of 14 to 23 s | 10 MB/s, and at most 0.07 s | The links to two slow nodes have no peer in common, so they count as an overload |

The quarter was no floor, since the peak decayed to the paced rate. That is worse than a slow failover, so the pacing was deleted.
In one run each after that, the latency was back at 0.05 s within 15 s of the burst or the pause. With the slow rack it stayed below 0.05 s, at 10 MB/s.
By the code, it could also starve a shard: when a limit ended, all finish tags of its queue rose by the distance of the first one from the lane's virtual time. After `prioritize_group` that distance was about all bytes that the lane had ever queued,
so the fourth append waited until other shards had sent as much again. That code went with the pacing.

Another attempt must tell an overload from the backlog that it builds itself, and must pace a shard only if the link to its own faster follower is saturated too.

**Failed: the first commit on the bulk lane.** At 10 Mbit/s, three shards had no leader after 20 s, against 15 s without it. The likely cause is that a lost term's frames cannot be discarded there.

**Rejected,** by reasoning. Holding proposals back instead: they would not count against the write cache. Waiting for every lagging voter: a node's return would stop production.

## Measurements

### With pacing

The columns "with it" do not describe the current code. The build before it also lacked the changes that remain, whose effect alone is not measured.

The script is described below. The overload lasted 40 s before the loss and 15 s after it, so 15.1 means no append until the end. Each run lost another rack.
Both builds had optimization level 1 and alternated. The six rows ran together on 32 cores, at a load average of 168 to 208. At 100 Mbit/s the CPU was probably the limit, and not the links.

| Links | Longest gap before pacing, s | With it, s | First record sent after the loss, with it, s | Acknowledged MB/s, median before and with it |
| --- | --- | --- | --- | --- |
| 100 Mbit/s outbound | 0.8, 0.8, 0.9 | 0.8, 0.8, 1.0 | 0.9, 0.8, 1.0 | 55.9, 56.8 |
| 50 Mbit/s outbound | 1.0, 6.9 (2), 14.6 (4) | 2.9, 4.5, 1.1 | 3.7, 5.3, 1.0 | 30.1, 31.7 |
| 50 Mbit/s in both directions | 4.5, 15.1 (8), 15.1 (8) | 3.9, 3.4, 3.2 | 6.7, 6.3, 5.6 | 22.8, 21.2 |
| 25 Mbit/s outbound | 13.5 (7), 5.8 (1), 15.1 (10) | 3.8, 3.8, 1.9 | 5.2, 5.4, 2.2 | 17.4, 16.9 |
| 25 Mbit/s in both directions | 15.1 (13), 15.1 (13), 15.1 (14) | **7.7 (4), 10.9 (6), 10.1 (7)** | 12.0, 13.2, 15.7 | 11.3, 9.5 |
| 10 Mbit/s outbound | 15.1 (15), 15.1 (18), 15.1 (13) | **10.2 (11), 15.1 (16), 7.9 (4)** | 15.6, 16.2, 10.5 | 6.8, 6.4 |

No acknowledged record was missing or repeated. In the last two rows, the median shard had gaps of 4 to 5 s before the loss too, in both builds.
A new record also waits behind the requests that its leader has already accepted.

### With the pauses

These figures do not describe the current code.

`benchmarks/measure_rack_loss.py`: 12 nodes in three racks, 24 shards, and four librdkafka producers on their defaults, which offer 1.5 times what the links carry. A rack loses its links and processes.
Each figure is the longest time for which one of the 24 shards acknowledged nothing, with the number of shards above 5 s in parentheses. Each run lost another rack.

The host had 32 cores and a **load average of 175 to 271,** and ran two or three of these clusters at once, with their data in tmpfs. The builds alternated, except for the last row, where they ran together.
The earlier one is `11c0c551`, optimized. The later one has optimization level 1, and lacks only the order of a demoted voter.

| Links | Overload before the loss | Earlier build, s | With the pauses, s |
| --- | --- | --- | --- |
| 50 Mbit/s outbound | 20 s | 4.7, 1.4, 1.0 | 1.0, 1.7, 1.3 |
| 50 Mbit/s in both directions | 20 s | 7.8 (3), 4.1, 4.8 | 4.0, 3.4, 1.1 |
| 10 Mbit/s outbound | 20 s | 12.5 (10), 14.6 (9), 12.1 (8) | **7.7 (1), 8.5 (5), 6.4 (7)** |
| 25 Mbit/s outbound | 80 s | 21.3 (14) | **7.0 (1)** |

No acknowledged record was missing or repeated in any run. At 50 Mbit/s, every shard also acknowledged a record that was sent after the loss within 2.1 s. At 10 Mbit/s that took up to 10.2 s.

With the pauses, the goal of 5 s was met at 50 Mbit/s, and missed at 25 and 10. There the producers' batches reach 1 MB, which is 0.8 s of a whole link of 10 Mbit/s, and shards had gaps of up to 4.8 s before the loss.
A follower can still lack a batch or two, and a frame that has begun must end first. Replicating a batch in pieces would shorten both, and was not built.

Without the pause for a first commit and the copy of the first entry, 5 of the 8 shards that lost their leader took over 5 s at 10 Mbit/s. With both, 1 did (one run each).
An earlier version of the script ran its producers as threads. Their probes then started up to 4.6 s late, which gave gaps of up to 9.5 s at 50 Mbit/s.

**Tests.** `one_slow_follower_delays_no_commit_after_the_round_trip_has_risen`, whose appends took 9.5 s with the pauses. Without them, the longest gap of `slow_follower_stops_commits` was 0.1 s.
`shard_with_one_slow_follower_recovers_from_a_burst` and `one_slow_rack_delays_no_commit_of_the_other_racks`, which both fail with pacing.
`links_of_one_slow_peer_are_no_overload`, `window_follows_a_change_to_a_longer_route`, `prioritized_group_overtakes_others_and_then_gets_an_equal_share` and `sick_follower_stops_no_commit_in_an_overloaded_network`.
The mark, the conditions of a handover and the status texts have no test of their own.
`follower_on_the_slower_of_two_saturated_links_stays_ready_for_a_failover` and `failover_waits_for_no_large_batch_on_a_slow_link` are expected failures.

**Cost.** Leaders do not return to their preferred nodes while those links are full.
