# `forklog produce` switched to CRC32 after a topic gained partitions

**Found by** the independent check of the access fixes. A regression of the command's detection of the partitioner.

**Symptom.** Only Murmur2 writers used a topic. After it grew, the command placed keys by CRC32, so a key's new records were in two partitions.

**Cause.** Old records were compared under the new partition count, where both partitioners match by chance, and any lead selected CRC32.

**Fix.** Each partitioner may explain a key by the current count or by one earlier count. CRC32 must explain 90% of the distinct keys, and more than Murmur2.
So Murmur2's keys from before and after one growth never select CRC32. After several, nearly all keys would have to match by chance.

**Test.** `pytest::test_command_keeps_murmur2_after_a_topic_gains_partitions`.

**Cost.** The API does not report earlier counts, so all are tried. If librdkafka has written only a few keys, Murmur2 with some smaller count can explain them too, and is then used.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced the search for a key's history, and `38d76460` removed its tests.
Its own are `test_each_interface_appends_a_key_to_its_history` and `test_key_needs_a_partitioner_unless_it_has_only_one_partition`.
