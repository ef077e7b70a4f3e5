# A large batch on a slow link deposed its node's leaders

**Found by** the independent test of the core. At 100 Mbit/s a record of 15 MB was never stored, and the shards' terms rose by 504 in 40 s.

**Cause.** The heartbeats of all shards queue behind an entry on one connection, and only a complete frame counted as contact. The followers campaigned, the
leader stepped down for lack of responses, and the entry arrived in an old term.

**Fix.** Every 100 ms in which more of an incomplete frame arrives, the receiver tells its host and, in a keepalive, the sender. A follower of that peer then postpones its
election, for at most 60 s after its leader's last message, and a leader counts the peer as active. Promises and leases are unchanged.

**Rejected.** Splitting frames would also keep the leases, but changes the protocol, and would not help during an upgrade.

**Test.** `a_large_batch_on_a_slow_link_deposes_no_leader_and_extends_no_lease`.

**Cost.** Older releases ignore the keepalive's content. Other shards' appends and reads on that node still wait for the frame.

**Still open:** `large_batch_delays_other_shards`. Kafka orders a connection's responses, so later requests wait for the large batch's. No fix is known.
