# A resumed node appended and forked by replaced configs

**Found by** a model-written tester, with `resumed_node_uses_old_partitioner.py`, `resumed_node_refuses_keyed_retry.py`, `resumed_node_ignores_record_rules.py`
and `resumed_node_forks_with_old_configs.py`.

**Symptom.** A node was paused during a change of configs. Requests that were sent after the acknowledgement then placed keys by the old partitioner, stored
a record without a key in a compacted topic, replaced timestamps, gave a fork `LogAppendTime` for good, and gave a stored append's retry 422.
By the code, Kafka's Produce had the same fault on a resumed node that still leads, or that forwards to its successor. The test's resumed follower refused
the batch in release 0.4 too, so that was not shown.

**Cause.** Only refusals were confirmed. No shard validates what the receiving node decides from a topic's configs, and the one guard compared
gossip reports, which a pause leaves as old as the map.

**Fix.** HTTP appends, Produce to a topic, DeleteRecords and the creation of a fork need the [map lease](../../decisions/map-freshness.md). A change of a
config of appends waits until no node has a lease on an earlier map, as added partitions do. The comparison of reports is deleted. The 422 of an append
of several keys also needs a confirmed map, since a first attempt can follow a change that is not yet acknowledged.

An append that finds half of the lease gone starts its renewal without waiting, so a steady producer never waits. An isolated node ends the wait at
once, with the `NOT_LEADER_OR_FOLLOWER` that it gave before. A change of the retention is not enforced, so that it works while most of a shard is down.

**Test.** `tests/consistency/test_resumed_nodes.py`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_requests_follow_the_new_configs`, `test_keyed_append_follows_the_new_partitioner` with release 0.4.

**Cost.** A node with producers asks two peers every 225 ms, and the first append after 450 ms without one waits for a round trip. A draining node needs
a round for each request. Such a change of configs takes up to 3.5 s while a node is silent, and fails with a retriable error while most of a shard is. Not measured.
