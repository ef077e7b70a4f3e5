# kafka-python 2 hung in its first offsets after an abort

**Found by** a model-written tester: `kafka_python_2_hangs_after_abort`. It is a regression since 0.4.

**Symptom.** Without a fault, `send_offsets_to_transaction` of kafka-python 2.3.3 never returned in the transaction after an abort, for 5 of 6 producers.

**Cause.** The group's coordinator refuses a TxnOffsetCommit once if its connection has been idle since an abort. That client raises `AttributeError` in its sender thread at any error of that request.

**Rejected.** The tester closed the connection instead, and 6 of 6 producers hung.

**Fix.** A connection with that client's default ID and without ApiVersions is exempt from that check, unless its sender has closed it. By the client's source, the check is needless: it keeps an offset until a response confirms it,
and sends it again with its next offsets, also in a later transaction. A delayed copy that follows such a request on another connection is still refused. kafkajs and kafka-python 3 keep the check.

**What remains,** by reasoning. With its own `client_id`, kafka-python 2 [is not recognized](kafka-python-2-taken-for-kafkajs.md), and still hangs. An old sarama sends the same version of the request, and needs the check.
The client's defect also makes it hang at a refusal after a coordinator's move.

**Test.** `test_only_kafka_python_2_gets_no_refusal_of_its_offsets_after_an_abort` in `tests/transactions/test_refused_batches.py`. Its case `billing` has the refusal that remains.

**Cost.** None. Replay nodes forward one more connection flag, so no format changes.
