# A base was taken for a fork's tail, or for nothing

**Found by** a model-written tester (`dropped_topic_stays_in_store.py`, `usage_omits_current_base.py`, `base_outlives_retention.py`).

**Symptom.** The records of a dropped compacted topic stayed in an object with another topic's base. `fork usage` showed 0 B for a fork that alone held 5 MB
of the current base. With 7 days of retention, an evicted base served a record on day 9.

**Cause.** The map has no topic with a base's ID, so uploads packed bases with tails. The holdings skipped the current base. Retention expired an evicted
chunk as a whole, which suits a topic's chunk of 10 minutes, but a base's chunk can span all of `retention.ms`.

**Fix.** `Shard::map_bases_to_topics` gives the topic for uploads, eviction and holdings, and a replay node fills bases as it does topics. The holdings list the current base below
the topic's start. Retention reads the index of a base's boundary chunk from the store in a task of its own, once for each mark that expires.

A sweep repacks the objects in which release 0.4 has mixed topics. It still counts a missing object of a base's manifest
as readable, which can only report too much.

**Tests.** `the_base_of_a_dropped_topic_leaves_the_store`, `a_fork_that_alone_holds_the_current_base_is_charged_for_it`, `retention_passes_the_expired_records_of_an_evicted_base`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `the_base_of_a_dropped_topic_leaves_the_store`, `a_fork_that_alone_holds_the_current_base_is_charged_for_it`, `retention_passes_the_expired_records_of_an_evicted_base` with the fix disabled.

**Cost.** One object for each compacted topic in a round of uploads, and those reads. Not measured.
