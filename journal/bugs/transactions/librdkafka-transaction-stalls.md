# librdkafka's transactions can block or fail after one fault (open)

**Found by** the independent check of transactions. [The decision on delayed messages](../../decisions/transaction-delays.md) has the traces and attempts. No record is lost.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| `abort_transaction` blocks until the transaction's timeout | The client purges once before its flush, and misses a batch that fails afterwards | Report it upstream; no response ends it |
| An abort after a lost AddPartitionsToTxn is fatal | The same request can be an abort of the committed transaction | librdkafka 2.17 has fixed it: `test_abort_succeeds_after_a_lost_addition` passes with it |
| `send_offsets_to_transaction` hangs, or fails with `_DESTROY_BROKER` | Metadata omits an absent node at once, and the client then destroys that broker | Keep a member's ID listed, with an address that refuses connections |

The tests of the other rows still fail with librdkafka 2.17.0.

Listing an absent node was reviewed, and not built. It cannot end the hang, since the client also discards its brokers when it bootstraps again. It would end `_DESTROY_BROKER` only if
no Metadata response to that client omitted the node. But nothing shows that a connection without appends belongs to a transactional producer, so all of librdkafka's clients would get the entry.
Each listing of groups would then fail while a node is down. That is worse than an abort.

**Tests.** `test_delayed_requests.py` and `test_coordinator_lookup.py` in `tests/transactions`.
