# A search with a partitioner missed records

**Found by** a model-written tester: `search_ignores_partitioner_config.py` and `linked_search_misses_key.py`.

**Symptom.** It searched one partition and reported a complete result, after the config `partitioner` had changed, with a value that contradicts it, and in a link's copy of a topic that had grown.

**Cause.** Only the topic's own earlier partition counts made it search all partitions.

**Fix.** So do a link, and a config of the log or its topic that differs or has changed.

**Tests.** `test_search_with_partitioner_finds_records_that_another_has_placed` and `test_search_with_partitioner_finds_records_from_before_the_source_grew`.

**Cost.** Those searches read the summaries of all partitions. Speed was not measured.
