# A Python handle denies an added partition

**Found by** the independent test of the clients.

**Symptom.** 15 s after a topic grew from 2 to 8 partitions, a handle that had appended before raised `InvalidArgumentError` for partition 6, and put 15 of 20 keys into other partitions than HTTP did.

**Cause.** Its producer kept librdkafka's metadata interval of 5 minutes, and the cached `_UNKNOWN_PARTITION` counted as final.

**Fix.** That error first refreshes the topic's metadata. A topic's producer also refreshes every 5 s, as `forklog produce` does. It sets `metadata.max.age.ms`, which librdkafka would otherwise lower to three intervals.
A fork's producer is unchanged, since a fork gains no partitions.

**Cost.** One Metadata request every 5 s for each topic that a client appends to.

**Test.** `test_handle_appends_to_an_added_partition` and `test_handle_maps_keys_to_added_partitions` in `tests/python_package/test_python_handles.py`.
