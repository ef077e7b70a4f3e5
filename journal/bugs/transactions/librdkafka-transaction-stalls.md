# librdkafka's transactions can block or fail after one fault (open)

**Found by** the independent check of transactions. [The decision on delayed messages](../../decisions/transaction-delays.md) has the traces and attempts. No record is lost.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| `abort_transaction` blocks until the transaction's timeout | The client purges once before its flush, and misses a batch that fails afterwards | Report it upstream; no response ends it |
| An abort after a lost AddPartitionsToTxn is fatal | The same request can be an abort of the committed transaction | Test librdkafka 2.17, whose changelog has a fix |
| `send_offsets_to_transaction` hangs, or fails with `_DESTROY_BROKER` | Metadata omits an absent node at once, and the client then destroys that broker | Keep a member's ID listed, with an address that refuses connections |

**Tests.** `test_delayed_requests.py` and `test_coordinator_lookup.py` in `tests/transactions`.
