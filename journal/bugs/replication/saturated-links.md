# Saturated links stopped elections, and a slow node never handed over

**Found by** a model-written tester: `saturated_link_blocks_elections` and `slow_link_keeps_leadership`. The audit of 0.4.0 (H1, G1) had asked why
some shards took no append for 88 s on [60 machines](../../measurements/sixty-machines.md).

**Symptom.** At 10 Mbit/s, the shards of a killed node had no leader for 45 to 173 s. A node whose own link fell to that rate was named as slow but kept its
shards, whose appends took over 30 s. The status told the operator to check the disks of the two healthy nodes.

**Cause.** Votes and heartbeats shared one queue of 64 MiB, and the kernel's buffers, with the appends of all shards. A round trip took longer than any
election, and no follower counted as in sync, which a handover requires. Separately, a copy was urgent only while its shard grew. A shard that waits for
that copy to regain its quorum does not grow, so the copy yielded to congestion, down to 2 MiB/s.

**Fix.**

- Each peer's main connection has a window: 64 KiB, plus what it has lately delivered within a round trip and a quarter of an election timeout. The peer echoes
  four probes for each window. Further appends wait in the sender, in a fair queue by shard, and are dropped with their leadership.
- One batch can still take over a second, so votes also take the bulk connection while the window is full.
- A leader that the controller has demoted for its network steps down if its links to each quorum are saturated. It tells the follower with the most entries to campaign.
- A copy is urgent while the in-sync voters are no majority.
- Nodes report their saturated links, and the status names the sender and the receivers.

**Rejected,** without a measurement. A connection for votes alone: the new leader's first entry would still wait behind the queue. A limit on the node's own queue: the kernel
takes up to 4 MB more. Pausing followers in raft-rs: one response releases a whole window of 256 messages. Refusing appends by the queue's age: kafkajs gives up after five retries.

**Failed.** One probe after each refill of the window. The link then stood idle until the echo, and a model with a round trip of 300 ms used 35% of it.
A connection with 64 MiB queued at first dropped a frame together with its probe. A review found that the window then stayed closed until heartbeats had added up to the next probe, so probes are now always sent.

**Not fixed.** A failover on saturated links [can still miss 5 s](follower-lags-on-saturated-links.md), which has its own entry.
A shard whose producers offer more than the link carries still queues their appends, up to its share of the write cache, and they can time out.
At 0.8 Mbit/s the smallest window alone takes 0.6 s, and a simulated failover took 7.6 s. For up to 2 s, until a node has reported its links, the status can still blame the disks.
If a fast link slows down abruptly, what is already in the window must drain first. The run on 60 machines was not repeated.

**Tests.** `shards_of_a_lost_node_take_appends_although_the_other_links_are_saturated`, `node_whose_link_is_too_slow_for_its_load_stops_leading`,
`copy_for_a_shard_without_a_quorum_does_not_yield_to_congestion`, `window_fills_a_link_and_bounds_its_delay`, `full_lane_drops_a_frame_but_sends_its_probe`.

**Cost.** Protocol version 7; a connection to an older node has no window. Under steady load, about 27 probes a second go to each peer, and each echo wakes the
replication thread. A burst above the window waits for a round trip for each doubling. A node that steps down leaves its pending appends with an unknown outcome. Throughput was not measured.

**Check.** Model-written testers found that [two kinds of slow node](slow-node-keeps-leading.md) still kept their shards.
