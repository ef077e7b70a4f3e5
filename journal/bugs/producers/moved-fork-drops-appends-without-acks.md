# After a leader change, an `acks=0` producer lost all its records for a fork

**Found by** a review of the code for `acks=0`, and then shown with stock clients.

**Symptom.** A producer wrote one record to a topic, and then only a fork. After `cluster drain` of their leader, it sent 100 records in 20 s.

| Records stored | Before | After | Before, without the topic's record |
| --- | --- | --- | --- |
| librdkafka | 0 | 98 | 98 |
| kafka-python | 0 | 99 | 99 |

**Cause.** The end of its connection is the only signal that such a client gets, and a fork's refusal [never ended one that a topic had used](../reused-names/recreated-fork-costs-topic-records.md).
So the client sent to the old leader until its periodic metadata refresh.

**Fix.** An append to a fork that another node leads ends the connection if other nodes also lead all partitions of the topics that it has written with `acks=0`.
The next append to those would be refused and end it anyway, so they lose nothing more.

**Test.** `test_acks_zero_append_to_a_fork_of_another_leader_ends_the_connection_of_a_topic`.

**Cost.** A set of topic IDs for each connection with `acks=0`. Not measured.

**What remains.** If the old leader still leads a partition of such a topic, the fork's records are dropped as before: `moved_fork_drops_appends_without_acks`.

| Option, not built | Defect |
| --- | --- |
| End the connection anyway, or once the topic is idle | kafka-python drops what it has queued on a connection that ends, so a fork could cost a topic records. |
| Forward the append to the leader, as a replay node does | After the client's refresh, a direct append can overtake a forwarded one, and these batches usually have no sequence. It is the most promising option, but needs a fence for that. |
