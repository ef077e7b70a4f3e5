# A retry of kafkajs lost records of a committed transaction

**Found by** a model-written tester: `kafkajs_metadata_from_connect_hides_batch` and `kafkajs_keyed_retry_after_added_partitions`. The case without keys was known. Release 0.4 has all three.

**Symptom.** A commit succeeded, and lacked some records of a send to several nodes. Others could be there twice.

| Trigger | Why [the check of moves](kafkajs-second-send-hides-omitted-batch.md) missed it |
| --- | --- |
| One request is lost, and the records have no keys | No leader moves. The round robin continues in the retry. |
| One request is lost after the topic has gained partitions | No leader moves. The retry maps the keys to the new count. |
| A node is cut off between `connect` and the first transaction | The move precedes InitProducerId. If the first send's Metadata request fails, kafkajs uses the response from `connect`. |

**Cause.** kafkajs partitions and routes a failed send again, and omits the share of each node that has answered. The check looked for one reason why that share can differ, instead of looking for the retry.

**Fix.** A commit of several partitions is refused after any sign of a retry. kafkajs reads Metadata before one, but also for each new topic and every 5 minutes, and other processes can have its client ID.
So the refusal also needs a trace of the failure, and where that is depends on who has seen it:

| Failure | Trace |
| --- | --- |
| A retriable error, or the end of a connection that has carried a batch | Each node records it by producer and epoch. |
| A connection ends before its first batch has arrived | The partition's batch comes on a connection that is younger than its addition. kafkajs connects before it adds. |
| The connection to the coordinator ends | The commit's connection has not carried all additions. |
| The node cannot be asked | It was lost in the last 5 minutes. A Metadata request for a further topic does not count here, or no new producer could commit to two topics meanwhile. |

No single sign was found. The check of moves stays, since it also covers a removed node and a longer `metadataMaxAge`.
Other clients connect after their addition. So a connection counts only with Produce 7, and Metadata only up to version 6. Kafka 2.1 introduced Produce 7 and Metadata 7 together.

**Rejected,** by reasoning: counting each move of the 5 minutes before InitProducerId. No new producer could commit to two topics after any election, or after the cluster's start.

**What remains,** by reasoning and without a test.

- After a request's timeout, kafkajs keeps the connection and reads no Metadata.
- A leader has moved before InitProducerId, and the former one leaves no trace: it has left the cluster, or it is reachable at the commit but has never received the batch.
- That node is still lost, and the transaction adds a further topic after the retry. It is missed if the producer then had more topics than the transaction, or at least three.
- A node or proxy that accepts a connection later than a whole addition takes looks like a reconnection. With a Metadata request in that transaction, a whole commit is refused.

A model-written tester then showed losses after [a lost first addition](kafkajs-first-addition-lost.md), [a lost second addition](kafkajs-second-addition-lost.md) and [a half-open connection](kafkajs-half-open-connection.md), and [a refusal without a fault](kafkajs-commit-refused-after-recreation.md).

**Tests.** In `tests/transactions/test_kafkajs_transactions.py`: `test_lost_request_of_a_send_without_keys_loses_no_record`, `test_lost_request_after_added_partitions_loses_no_record` and
the two `test_metadata_from_*`. `test_metadata_for_a_second_topic_fails_no_commit` and `test_new_producer_commits_to_two_topics_while_a_node_is_down` guard against needless refusals.

**Cost.** Each commit of kafkajs with several partitions calls all nodes, and up to twice more after Metadata. A node keeps up to 32,768 producers, and 320 KiB for Metadata. Not measured.
A harmless retry now fails its transaction too. So does `disconnect` within one (`test_commit_succeeds_on_a_new_connection`), since the nodes cannot tell it from a lost request.
