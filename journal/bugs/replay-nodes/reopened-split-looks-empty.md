# A replay node showed the partitions of a reopened split as empty

**Found by** a model-written tester: `replay_node_shows_reopened_split_empty`.

**Symptom.** For some seconds after `cluster recover`, a replay node answered with no records and the end offset 0 for partitions that had 100 records.

**Cause.** A child that [awaits its import](../restores/recovery-empties-split-partitions.md) refused reads, but answered the syncs of shard caches. Those took its missing logs for unwritten ones.

**Fix.** It refuses syncs too, so reads wait or get a retriable error. An import marks all subscribed logs as changed. No format changes.

**Test.** `a_shard_that_awaits_its_import_refuses_a_sync`.

**Cost.** None expected; not measured.
