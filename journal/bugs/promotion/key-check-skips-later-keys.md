# The check for librdkafka's partitioner skips an append's later keys

**Found by** the independent test of the clients.

**Symptom.** An HTTP append with a new key and then a key whose history CRC32 had placed got 200, and split that key over two partitions. The same key alone got 400.

**Cause.** [The check](../interfaces/http-append-ignores-partitioner.md) took only the first key whose two partitions differ. That sufficed while any key of the sample refused the append, and no longer once only the key itself counted.

**Fix.** The keys are grouped by CRC32's partition. Each such partition is sampled once, and searched for each of its keys.

**Cost.** More reads for an append with many keys, within the same 1 s. Keys that it does not reach by then stay unchecked.

**Test.** `test_every_key_of_an_append_is_checked` in `tests/http_api/test_key_history.py`.
