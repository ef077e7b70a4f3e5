# A client of an earlier test reached a later cluster

**Found by** CI, in `test_open_transaction_delays_later_records[replay]`.

**Symptom.** The check that no client of a test through replay nodes reaches a storage node found two new connections. A librdkafka producer logged that the cluster's ID had changed.

**Cause.** The test was wrong, and the nodes were not. A test's librdkafka clients stay in reference cycles after it ends, and their threads reconnect until the garbage collector runs.
Each worker has about 17 blocks of ports. The cluster with replay nodes got the block of the cluster before it, so a producer of the previous test connected to its storage nodes.

**Fix.** `pytest_runtest_setup` in `tests/conftest.py` drops the frames of the last failure and collects the garbage before each test. The check is unchanged.

**Test.** With one block of ports, each cluster reuses those of the previous one:

```sh
FORKLOG_TEST_PORTS=21000-21022 .venv/bin/python -m pytest tests/transactions/test_committed_reads.py
```

That failed in the same way without the fix (1 run), and passed with it (3 runs).
In one run of the whole suite each, librdkafka logged 82 refused connections between tests without the fix, and 1 with it. With it, no worker kept a client for good.

**Cost.** A collection takes 0.1 to 0.2 s on a loaded host.
