# A keyed append missed its key's history

**Found by** the independent test of stock clients.

**Symptom.** librdkafka had written a topic's keys. A keyed HTTP append to its fork went to another partition than the key's earlier records.

**Cause.** librdkafka's default partitioner is CRC32, and the API's is Murmur2. A topic does not record its producers' partitioner.

**Fix.** If the two differ for a key, the append first reads the last 32 records of CRC32's partition. It fails with 400 and names that partition if they have the key. If CRC32 explains 90% of at least 8 keys, it searches the last 10,000 for the key.
Following CRC32 silently was rejected: the sample can change between two attempts, and a retry would then be stored in a second partition.

**A failed attempt.** The first version refused on that 90% alone. The independent test of the fixes showed that it refused a service's own keys beside a librdkafka producer,
and named a partition that had none of their records. `test_keyed_append_is_accepted_beside_other_keys_of_crc32` covers that.

**What remains.** The key's records can be older than those, or unreadable for the caller or within 1 s. The Python package selects the partition in librdkafka, and a node cannot tell that from a partition that the
application named. It would need a detection of its own, which was not built.

**Test.** `test_keyed_append_never_separates_a_key_from_its_history`.

**Cost.** Those reads; not measured.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced the search for a key's history, and `38d76460` removed its tests.
Its own are `test_each_interface_appends_a_key_to_its_history` and `test_key_needs_a_partitioner_unless_it_has_only_one_partition`.
