# kafkajs commits without the record of a lost second addition

**Found by** a model-written tester: `kafkajs_second_addition_lost`. It is a gap in [the check of retries](kafkajs-retry-loses-records.md), and a regression since 0.4, which refuses every commit on a new connection.

**Symptom.** One `sendBatch` had a record for one topic, and one without a key for another. The connection to the coordinator closed at the second addition.
The send and the commit succeeded without the second record after 4 of 11 closes, and in none of 24 runs without a close.

**Cause.** The retry's round robin moves that record to a node that has answered, so kafkajs omits it. Its partition never became a participant,
and `may_have_repeated_send` checked only transactions with several logs.

**Fix.** If the commit's connection has not carried all additions, or one has failed, a transaction with one log is refused after a Metadata request too.
The omitted record needs a second partition. So if the log's topic has one partition, only a request that names several topics counts: kafkajs names all that the producer has used.
A replay node has no instant of the transaction's start on a new connection, and refuses the commit, as release 0.4 does.

**Not fixed: a whole transaction is refused after its coordinator's restart** (`kafkajs_cannot_commit_after_reconnection`). Release 0.4 refuses it too. After a rolling restart, these histories leave the same state:

1. The client adds P, which is its topic's only partition, and stores a batch. The nodes restart, and it commits on a new connection.
2. The send also had a record for another topic. That addition is lost, and the retry omits the record. The nodes restart, and it commits on a new connection.

They differ only in Metadata requests and a closed connection, which the nodes keep in memory. So both are refused. These options were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| Accept a topic with one partition | The lost record is for another topic. |
| Accept if each participant has a batch | The lost addition has left no participant. |
| Store the topic count of the client's last Metadata request with each addition | The second topic can come with a later send, whose only addition is the lost one. |
| Store each Metadata request of kafkajs durably before its response | It separates these two histories, so this is no limit. But it needs a new state, and a write on the path of Metadata. |

**Tests.** `test_lost_addition_hides_no_record_of_a_transaction_with_one_participant` in `tests/transactions/test_kafkajs_transactions.py`, whose two cases lose the record without the fix.
`test_commit_to_a_sole_partition_succeeds_on_a_new_connection` guards against a needless refusal. The restart is an expected failure there.

**Cost.** `disconnect` within a transaction now also fails one with a single partition, if its topic has several (`test_commit_succeeds_on_a_new_connection`), as in release 0.4.
The nodes get the requests of the lost addition then. A node keeps 64 KiB more for Metadata.
