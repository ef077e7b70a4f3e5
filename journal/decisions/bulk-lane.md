# A second connection for large entries

**Problem.** One connection carried all shards' messages to a peer. At 40 Mbit/s, a batch of 15 MB delayed 16 of 48 partitions by 3 s: all of its leader's.

| Option | Result |
| --- | --- |
| Fragments, interleaved on one connection | Not measured. The socket buffers hold megabytes, so it also needs a window, which would limit distant links. |
| Only the large message on a second connection | Not measured. Later appends and heartbeats overtake it, the follower rejects them, and Raft sends the entry again. |
| **All of that shard's messages to the follower, until it has acknowledged the entry** | With a producer for each partition, 1 of 48 partitions waits, against 16. |

The connection is dialed at its first use, and only with protocol version 6. It belongs to the generation of the main connection, so the frames of a peer's
previous process are dropped on both. Two shards that send large entries at once still wait for each other.

**A wrong guess.** The script of the known issue was expected to pass now. It has one producer for all partitions, and still shows 13 or 14 of 48: Kafka answers a connection's
requests in order, so those behind a request for the large batch's shard wait too.
With broker aliases that producer has several connections to the leader, and the count varies: 1, 15 and 5 of 48 in three runs. It also depends on the placement, which decides where the large batch's shard comes among the requests: 13 to 16, and later 2.
The script therefore turns aliases off and writes to that shard first, and is a strict expected failure.

**Test.** `scenarios::a_large_batch_on_a_slow_link_delays_no_other_shard`.
