# Delayed requests reached the next transaction, and kafkajs could not commit after a reconnection

**Found by** model-written testers.

| Script | Symptom |
| --- | --- |
| `delayed_offsets_join_next_transaction.py` | The offsets of an aborted transaction committed with the next one |
| `delayed_addition_times_out_next_transaction.py` | A delayed AddPartitionsToTxn opened a transaction, whose timeout fenced the producer |
| `delayed_initialization_fences_its_producer.py` | A delayed InitProducerId fenced its own sender |
| `kafkajs_cannot_commit_after_reconnection.py` | The first EndTxn of a connection got a retriable error, which kafkajs never retries |

**Cause.** Before KIP-890 no request names its transaction. EndTxn had a guard that refused too much, and the others had none.

**Fix.** The coordinator keeps the groups' kind of request history, by transactional ID and epoch. InitProducerId and the additions are refused once if another connection has acted since their own connection's last response. EndTxn needs no confirmation if nothing has happened since then, and this node has coordinated all that time. A replay node forwards that time from protocol 7.

A group's leader records each abort, and refuses the offsets of that epoch from a connection that has been idle since. For version 1 the error is `UNKNOWN_TOPIC_OR_PARTITION`, the only one after which kafkajs repeats the request. librdkafka 2 and KIP-890's clients have a new epoch by then.

**Clients.** librdkafka and kafkajs ran against the refusals, and kafka-python and aiokafka through aborts.

**What remains.** kafkajs's EndTxn is still refused on a connection that has been idle since before its coordinator moved there: a delayed EndTxn of the previous transaction looks the same. Its additions are not refused for a move alone, since a retry can lose records, so one that is delayed while the coordinator moves away and back can still time out a transaction.

A move during the transaction now fails its commit in any case, since [an addition can be lost](kafkajs-second-send-hides-omitted-batch.md). `test_addition_is_late_after_its_coordinator_has_moved_away_and_back` is an expected failure.

Two fixes of that EndTxn were reasoned, and not built. kafkajs starts no transaction after a failed EndTxn, so its own needs no confirmation. But other clients without a software name repeat theirs,
and a wrong guess would commit a part of a transaction. Or the other nodes could refuse its FindCoordinator, which precedes each EndTxn, until it asks the coordinator on that connection.
That is safe, but would stop any client without a name that keeps asking one node.

**Tests.** `tests/transactions/test_delayed_coordinator_requests.py`; `test_commit_succeeds_on_a_new_connection` and `test_delayed_offsets_of_an_abort_do_not_join_the_next_transaction` in `test_kafkajs_transactions.py`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_delayed_offsets_of_an_abort_do_not_join_the_next_transaction` with release 0.4.

**Cost.** One more call between nodes for each coordinator request through a replay node. Not measured.
