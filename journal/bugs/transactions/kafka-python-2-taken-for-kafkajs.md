# kafka-python 2 was taken for kafkajs

**Found by** a model-written tester: `kafka_python_2_taken_for_kafkajs`. It is a regression since 0.4.

**Symptom.** With kafka-python 2.2 and 2.3 on their defaults, 2 of 8 whole transactions got `INVALID_TXN_STATE` after a drain.

**Cause.** They send ApiVersions only on their first connection, and the node looked for their default client ID only in that request.

**Fix.** The client ID of any request of the handshake exempts a connection from the rules for kafkajs. It selects no rule for kafka-python 3, which splits an oversized batch as 2.3 does not.

**Rejected,** by reading kafkajs: exempting each connection without ApiVersions. kafkajs also sends it only on its first one, so that would end all checks of its commits.

**What remains.** With its own `client_id`, kafka-python 2 is still [taken for kafkajs](../../../docs/known-issues.md).

**Test.** `test_client_id_identifies_kafka_python_without_api_versions` in `tests/transactions/test_refused_batches.py`.

**Cost.** None.
