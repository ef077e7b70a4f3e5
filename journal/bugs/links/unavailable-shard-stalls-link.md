# One unavailable shard of a source stopped a link's other partitions

**Found by** a model-written tester: `link_stalls_behind_unavailable_partition`. Release 0.4.0 did not have it.

**Symptom.** Two of six partitions had no leader, and the link copied none of the others in 40 s. After one aborted transaction, other topics stopped too.

**Cause.** After a fetch with holes, and before a first copy, the copier described the whole topic. That needs all its shards, and the copier waited for the retries.

**Fix.** It sends `DescribePartitions` with only the partitions that it needs. Release 0.4 refuses that request. Its description of the whole topic has no compaction horizon, so the copier reads only its configs.

**Failed attempt.** A timeout of 2 s for the description of a 0.4 source took 50 s to copy three offsets, probably because the abandoned requests blocked their connection.

**Test.** `test_unavailable_shard_of_the_source_stops_only_its_own_partitions`, with both releases as the source.

**Cost.** None.
