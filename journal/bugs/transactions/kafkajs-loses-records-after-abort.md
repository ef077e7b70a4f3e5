# After an abort, kafkajs committed some records twice and others never

**Found by** a model-written tester: `kafkajs_commit_after_abort_loses_records.py`.

**Symptom.** Without any fault, 3 of 10 records of the next transaction were missing, and 3 were stored twice.

**Cause.** After an abort a log refuses each connection's first batch once. kafkajs partitions a send again for each retry, and resends only the failed broker's share.

**Fix.** For a client that can be kafkajs, a log accepts the first connection of a transaction without that confirmation (protocol 7). A client writes to each partition that it adds. So if that connection was an abandoned one, a second follows, which gets a final error and [keeps the transaction from committing](commit-lacks-refused-batch.md). Other clients keep the confirmation, since a reconnection then costs them no transaction.

**Rejected,** by reasoning: letting the node repeat the batch while its connection is open. A proxy keeps the node's end open after the client has left, as the tests' does.

**What remains.** A delayed batch of the aborted transaction can commit if kafkajs adds its partition, and a second fault keeps each of its own batches from that log, and it commits anyway. That takes records without a key or partition, or an application that ignores a failed `send`. A reconnection in the middle of a later transaction still gets the retriable error.

**Tests.** `test_send_to_several_partitions_is_exact_after_an_abort` and `test_commit_fails_if_a_delayed_batch_has_arrived_first` in `tests/transactions/test_kafkajs_transactions.py`.

**Cost.** After an abort, kafkajs must abort a transaction in which it uses a new connection and then loses it. Not measured.
