# A group stalled after its topic was recreated with fewer partitions

**Found by** a model-written tester. Release 0.4 has it too.

**Symptom.** After a topic with 6 partitions was recreated with 3, a running aiokafka group read nothing (still after 400 s), and a Java group nothing for 295 s.

**Cause.** Before it joins again, a member commits its old assignment. The missing partitions got the retriable `UNKNOWN_TOPIC_OR_PARTITION`, so it repeated the commit.

**Fix.** Such a partition gets success, and nothing is stored. That needs a topic with a predecessor, a partition count that the controller has confirmed, and an offset that is not above the topic's first one. A partition that is added later starts at that first offset, so the position covers none of its records.

**Rejected, by reading the clients.** An error that is not retriable: aiokafka raises that of a periodic commit in the application.

**Test.** `old_position_in_a_dropped_partition_is_acknowledged_only_for_a_confirmed_count`, `pytest::test_commit_in_a_partition_that_the_recreated_topic_lacks_succeeds_and_stores_nothing`.

**Cost.** Kafka answers this commit with the error. Transactions still get it, as do commits without a generation of clients other than aiokafka, which can be an operator's reset, and positions above 0 under `name.reuse`.
