# Python: records queued on a temporary handle vanished

**Found by** the independent test of stock clients.

**Symptom.** `client.get_topic(N).append_record(..)` and then `client.get_topic(N).flush()` stored 0 of 20 records, and raised nothing.

**Cause.** Each handle had its own producer, which was garbage-collected together with its queue.

**Fix.** A registry holds each queue until a flush has reported its result. A handle appends to the unflushed queue of its log, which keeps the order, and
`flush` covers all queues of its name. `Client.close` and the interpreter's exit flush the rest. Caching every handle was rejected: a client that uses
thousands of forks would keep a producer and its threads for each.

**Tests.** `pytest::test_flush_saves_the_records_of_other_handles_in_order` and the three tests after it.

**Cost.** Two more lock operations for each append (not measured). `close` can wait for `timeout_s`, and raise `DeliveryError`.
