# An old cluster map gave wrong group offsets

**Found by** the independent check of request histories, and the test of suspected defects.

**Symptom.** A coordinator that was cut off from the controller gave a deleted topic's offset for the next topic of that name, and acknowledged a commit
that it stored under the old ID. Another answered -1 for the committed offset of an added partition. Consumers skipped records in both cases.

**Cause.** The coordinator trusted its own map. Only the shards of a topic's partitions closed its ID before the name was free, and OffsetFetch
left out a stored offset whose partition the map lacked.

**Fix.** Every shard that holds groups closes the ID too. OffsetFetch, OffsetCommit and OffsetDelete ask the controller if their shard has closed the
topic, and the last two also before they refuse a partition. OffsetFetch ignores the map's partition count. Confirming every name was
rejected, since production's groups would need the controller.

**Tests.** `old_map_does_not_apply_the_offsets_of_a_deleted_topic_to_its_successor`, `old_map_neither_hides_nor_refuses_the_offset_of_an_added_partition` and
`name_is_not_reused_while_a_coordinator_has_the_offsets_of_its_deleted_topic`.

**Cost.** While any shard with groups has no quorum, a topic's deletion takes effect but times out, and its name stays reserved. A deletion writes one entry
to each of those shards, and each offset request reads its local replica once more (not measured). No format or protocol changed.
