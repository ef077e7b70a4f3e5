# `forklog produce` missed CRC32 in a topic with few keys

**Found by** the independent test of the clients.

**Symptom.** In 7 of 40 topics with two keys from librdkafka, a key was in two partitions.

**Cause.** Every smaller partition count was tried, also for a topic that never had one, so Murmur2 tied by chance.

**Fix.** A description has `has_initial_partition_count`. If it is set, only the current count is tried. A topic that has grown keeps [the tie](produce-switches-partitioner.md).

**Test.** `test_command_follows_crc32_with_one_key_in_a_topic_that_never_grew`.

**Cost.** The detection needs the controller. Without it, the command warns and uses Murmur2.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced the search for a key's history, and `38d76460` removed its tests.
Its own are `test_each_interface_appends_a_key_to_its_history` and `test_key_needs_a_partitioner_unless_it_has_only_one_partition`.
