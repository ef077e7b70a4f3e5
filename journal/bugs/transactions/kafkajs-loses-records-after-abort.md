# After an abort, kafkajs committed some records twice and others never

**Found by** a model-written tester: `kafkajs_commit_after_abort_loses_records.py`.

**Symptom.** Without any fault, 3 of 10 records of the next transaction were missing, and 3 were stored twice.

**Cause.** After an abort a log refuses each connection's first batch once. kafkajs partitions a send again for each retry, and resends only the failed broker's share.

**Fix.** For a client that can be kafkajs, a log accepts the first connection of a transaction without that confirmation (protocol 7). A client writes to each partition that it adds. So if that connection was an abandoned one, a second follows, which gets a final error and [keeps the transaction from committing](commit-lacks-refused-batch.md). Other clients keep the confirmation, since a reconnection then costs them no transaction.

**Rejected,** by reasoning: letting the node repeat the batch while its connection is open. A proxy keeps the node's end open after the client has left, as the tests' does.

**A reconnection within a later transaction** still got the retriable error, so that transaction could lose records in the same way. The node now makes the error final, and records it,
if the topic has several partitions. At first that applied only to records without keys. A model-written tester showed that the others were committed twice if another node answered its part of the send
later than kafkajs's first retry, which also made the test fail at random.

**What remains.** A delayed batch of the aborted transaction can commit if kafkajs adds its partition, and a second fault keeps each of its own batches from that log, and it commits anyway. That takes records without a key or partition, or an application that ignores a failed `send`.

`test_delayed_batch_does_not_commit_after_a_retry_in_another_partition` shows both. The first is now refused after [a sign of the retry](kafkajs-retry-loses-records.md), which a timeout does not leave. The second is expected to fail.
Release 0.4 passes the first, and has the loss above instead.
No fix for both was found. A log receives the same request, with the same epoch and sequence, on a connection without an earlier request, in two histories:

1. It is the transaction's own batch. Any retriable error makes kafkajs partition the send again, and any final one fails each transaction after an abort.
2. It is the aborted transaction's batch. The own one is lost with its connection, and its retry goes to another partition.

In both, kafkajs then sends nothing more to that log, and commits. Only a refusal tells them apart, and kafkajs cannot start a new epoch.
The connection's age or its closure would show most delayed batches, but none that a proxy holds. That was reasoned, and not built.

A review by someone other than its author tried to break this argument, against the source of kafkajs 2.2, and found that it holds. These options were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| Refuse both histories, by fencing the epoch at the abort | It is safe. But kafkajs sends InitProducerId once, so each abort would end the producer, without any fault. |
| Refuse the batch once, and commit only if it is then repeated | A send without keys is not repeated alike. Its transaction aborts, and that abort needs the next confirmation. |
| Do that only in a log that was added to the aborted transaction and got no batch | It passes the test above, and fixes nothing else: the delayed batch can follow a stored one, on the same connection. Each failed send would fail another transaction. |
| Confirm only batches with keys | The retry partitions the whole send again, so one that mixes both kinds would lose records without a fault. |
| Refuse the commit if the client has [read Metadata](kafkajs-second-send-hides-omitted-batch.md) in the transaction | kafkajs reads it after a closed connection, but not after a request's timeout. It also reads it without any fault, for each new topic. |
| Use the batch's timestamps | The application can set them, and no request has the client's time of the abort. |

**Tests.** `test_send_to_several_partitions_is_exact_after_an_abort`, `test_reconnection_within_a_transaction_after_an_abort_loses_no_record` and `test_delayed_batch_that_arrives_first_commits_only_if_it_equals_the_own_one` in `tests/transactions/test_kafkajs_transactions.py`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_send_to_several_partitions_is_exact_after_an_abort`, `test_reconnection_within_a_transaction_after_an_abort_loses_no_record` with release 0.4.

**Cost.** After an abort, kafkajs must abort a transaction in which it uses a new connection and then loses it, [unless its batch was stored](kafkajs-stops-after-lost-response.md).
It must also abort one in which it reconnects or a leader moves, and then sends to a topic with several partitions (`test_reconnection_after_an_abort_fails_no_send_with_keys`). Not measured.
