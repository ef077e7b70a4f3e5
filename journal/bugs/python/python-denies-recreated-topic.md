# A Python handle denies a topic that was created again

**Found by** the independent test of [the fix for added partitions](python-handle-denies-added-partition.md), which caused it.

**Symptom.** A topic was dropped under an idle handle, and created again 36 s later. `append_record` raised `NotFoundError`, just after `get_offsets` had found the topic.

**Cause.** The refresh every 5 s makes librdkafka cache the topic as absent. An append refreshes the metadata after `_UNKNOWN_PARTITION`, but not after `_UNKNOWN_TOPIC`.

**Fix.** A topic's handle refreshes it after either error. That costs one Metadata request for each append to a missing topic.

**Test.** `test_handle_appends_to_a_topic_that_its_producer_has_seen_missing` in `tests/python_package/test_python_handles.py`.
