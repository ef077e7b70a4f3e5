# A retry in a fork missed its first attempt after the topic's drop

**Found by** a model-written tester, with `fork_loses_partitioner_with_topic.py`.

**Symptom.** A fork followed its topic's partitioner. After the topic's drop, the retry of a stored keyed append got 400, and with another partitioner it was stored twice.

**Cause.** Without the topic, the fork had the default key placement, which also says that there has been no change.

**Fix.** A missing topic means an unknown placement: the append looks for its first attempt under every partitioner, with the highest version. New keyed appends
must name a partitioner then, as they had to before. Keeping the topic's value would spare that, but needs a new field in the catalog.

**Test.** `test_keyed_retry_in_a_fork_outlives_the_partitioner_of_its_topic`.

**Cost.** In such a fork, an append of one key takes up to two more commits. Not measured.
