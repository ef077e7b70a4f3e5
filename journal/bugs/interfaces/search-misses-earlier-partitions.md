# A search by partitioner omitted records from before partitions were added

**Found by** the independent test of the clients.

**Symptom.** After a topic grew from 3 to 7 partitions, the search found 22 of 40 records, and reported that it was complete.

**Cause.** It hashed the key with the current count only.

**Fix.** It searches all partitions if the topic has ever grown, or is no longer there to tell. The catalog keeps only recent counts, so they cannot narrow that.

**Test.** `pytest::test_search_by_partitioner_finds_a_key_from_before_partitions_were_added`.

**Cost.** `partitioner` saves nothing on such a topic, or on a branch's private one.
