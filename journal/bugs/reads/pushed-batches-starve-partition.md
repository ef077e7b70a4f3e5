# A busy partition starved another in the same fetch

**Found by** the independent test of the core.

**Symptom.** A kafka-python consumer with `fetch_max_bytes` of 1 MiB got none of a partition's 1.5 MB batches for 25 s, while another
partition of that leader kept getting records.

**Cause.** A pass served all slots with pushed batches before it asked the shard about the others. So they took the one batch that may
exceed the response's limit, whatever the order of the request.

**Fix.** While the response is empty, the earlier slots are read before one with pushed batches. Deferred slots keep their order, or
two busy slots would take turns at the front.

**Test.** `test_first_partition_gets_a_batch_beside_one_that_the_consumer_follows`.

**Cost.** A pass with both kinds of slot can make one more call on the replication thread; not measured.
