# The Python package builds batches above `max.message.bytes`

**Found by** the independent test of the clients. With `max.message.bytes=100000`, 969 to 1,000 of 1,000 records of 1 kB failed with `MESSAGE_TOO_LARGE`.

**Cause.** The producer kept librdkafka's `batch.size` of 1 MB, and librdkafka splits no refused batch.

**Fix.** Like `forklog produce`, a handle's first append describes the log. Below 1 MB, it replaces its producer by one whose `batch.size` is nine tenths of the limit.
The default stays if the description fails, and a later change of the limit needs a new handle. A `batch.size` in `kafka_config` skips the description.

**Test.** `test_batches_fit_the_limit_of_the_log` in `tests/python_package/test_python_queues.py`.

**Cost.** The median first append took 27 and 30 ms instead of 15 and 17 ms, in two series of 20 on a loaded machine. Without a controller it can take the description's timeout of 2 s.
