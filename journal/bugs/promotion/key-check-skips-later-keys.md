# The check for librdkafka's partitioner skips an append's later keys

**Found by** the independent test of the clients.

**Symptom.** An HTTP append with a new key and then a key whose history CRC32 had placed got 200, and split that key over two partitions. The same key alone got 400.

**Cause.** [The check](../interfaces/http-append-ignores-partitioner.md) took only the first key whose two partitions differ. That sufficed while any key of the sample refused the append, and no longer once only the key itself counted.

**Fix.** The keys are grouped by CRC32's partition. Each such partition is sampled once, and searched for each of its keys.

**Cost.** More reads for an append with many keys, within the same 1 s. Keys that it does not reach by then stay unchecked.

**Test.** `test_every_key_of_an_append_is_checked` in `tests/http_api/test_key_history.py`.

**Current tests.** The [config `partitioner`](../../decisions/partitioner-config.md) replaced the search for a key's history, and `38d76460` removed its tests.
Its own are `test_each_interface_appends_a_key_to_its_history` and `test_key_needs_a_partitioner_unless_it_has_only_one_partition`.
