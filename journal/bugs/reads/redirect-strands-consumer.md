# A redirect to a follower stranded its consumer

**Found by** a model-written tester, with `rack_consumer_stalls_on_silent_node.py` and `kafkajs_rack_consumer_stalls_after_restart.py`.

**Symptom.** librdkafka with `client.rack` stopped for 60 s when the rack's only node was paused. kafkajs with `rackId` stopped for 5 minutes after that node's restart.

**Cause.** The redirects moved all partitions to one node, so no live node had a Fetch in which to report its silence. kafkajs keeps a redirect whatever happens.

**Fix.** A leader that would direct several partitions of a connection all to one follower keeps the last. No response
helps kafkajs once it is redirected, so only a client that names its software, begins with ApiVersions 0, or fetches with version 12 gets a redirect. A wrong
guess costs only traffic between racks. `follower_reads_enabled=false` turns redirects off.

**Failed attempt.** The leaders closed the idle connections that they had redirected once a node went silent. The script still failed: librdkafka
sends its Metadata request to a connected broker, and only the silent one was left.

**Not fixed.** A consumer with exactly one partition on each of several leaders can still end up on one node. A leader cannot tell it from a consumer
of one partition, for which the redirect adds no risk. Keeping that partition too would end follower reads for both. With partition 0 on leader A and partition 1 on leader B, each leader receives the
same fetch whether one consumer has both partitions, or each has a consumer of its own. Nothing names the consumer, since client IDs and hosts can be shared. So the leaders either strand the first, or
deny one of the others its follower. `test_consumer_with_one_partition_on_each_leader_keeps_two_nodes` is the expected failure.

**Review.** A model-written tester checked that argument by reasoning. It is **no proof**, so the bug stays open. It compares only the leaders' inputs, and leaves two fixes to try:

- The follower sees different inputs: one connection that fetches both partitions, or two with one each. It could send one partition back, and tell that leader not to redirect that host, client ID and
  partition again. A shared ID then costs only traffic between racks.
- Keeping the partition on its leader in both cases is safe, and also costs only that traffic.

**Tests.** The last three of `tests/kafka_api/test_follower_reads.py`.

**Cost.** kafkajs reads from leaders. Up to one partition of a consumer on each leader crosses racks. Not measured.
