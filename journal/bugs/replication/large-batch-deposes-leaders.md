# A large batch on a slow link deposed its node's leaders

**Found by** the independent test of the core. At 100 Mbit/s a record of 15 MB was never stored, and the shards' terms rose by 504 in 40 s.

**Cause.** The heartbeats of all shards queue behind an entry on one connection, and only a complete frame counted as contact. The followers campaigned, the
leader stepped down for lack of responses, and the entry arrived in an old term.

**Fix.** Every 100 ms in which more of an incomplete frame arrives, the receiver tells its host and, in a keepalive, the sender. A follower of that peer then postpones its
election, for at most 60 s after its leader's last message, and a leader counts the peer as active. Promises and leases are unchanged.

**Rejected.** Splitting frames would also keep the leases, but changes the protocol, and would not help during an upgrade.

**Test.** `a_large_batch_on_a_slow_link_deposes_no_leader_and_extends_no_lease`.

**Cost.** Older releases ignore the keepalive's content. Other shards' appends and reads on that node still wait for the frame.

## Later requests still wait: `large_batch_delays_other_shards`

A proof that no server can avoid it. A model-written tester confirmed it for one connection and for one partition. The delay of the shard's other partitions stays open, without a test.

1. A batch of B bytes has no quorum before B / R seconds on links of rate R, so its success cannot be reported earlier.
2. Kafka's protocol requires a connection's responses in the order of its requests. So a later request's response cannot precede that one, even if its own records are stored.
3. The only earlier response for the batch is therefore an error. A final one refuses a valid batch. After a retriable one the client sends the batch again, and some give up: kafkajs after five retries.
4. A partition's offsets are dense, so a later append to it cannot commit first, on any connection.

A client chooses which requests share a connection. Broker aliases give it more connections, and the bulk lane keeps other shards' replication free, which `a_large_batch_on_a_slow_link_delays_no_other_shard` checks.
The proof does not cover the other partitions of the batch's shard. They wait because they share its Raft log, and would not if a batch were replicated in pieces.

**The script** could pass by chance: it needed librdkafka to send within the first second of the transfer, and the leader to keep its other shards. It now writes both requests to one connection.
The links' pace is then a lower bound of 3 s, against its limit of 2 s. Five runs on a busy host each took 3.1 s, and the control 0.1 s.
