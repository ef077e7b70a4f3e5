# aiokafka committed without the batch of a partition that had no leader

**Found by** a model-written tester: `aiokafka_commits_without_expired_batch`. Release 0.4 has it too.

**Symptom.** One partition had no leader for over 40 s. The commit succeeded with the debit, and without the credit.

**Cause.** Metadata named the leader -1. aiokafka then fails the batch after `request_timeout_ms` (`drain_by_nodes`), and commits regardless. No node sees that batch.

**Fix.** From protocol 7, a node [asks the participants](kafkajs-commits-without-moved-partition.md) before it passes on a commit of aiokafka.

| The failed batch | What refuses the commit |
| --- | --- |
| The only one of its partition | The partition was added, and has no batch. |
| One before a stored batch | The gap in the sequences. After an abort a first batch may have a gap, so the next row's age decides then. |
| The last of several | The transaction is older than the timeout in its Produce requests, and [Metadata has lacked a leader](aiokafka-commits-without-batch-of-cut-off-leader.md). At first a new term stood for that. |

A batch expires only at the full timeout, and a later batch is younger than its transaction. So an ordinary election fails no short transaction.

**Failed attempt.** Metadata named a listed node instead of -1, to any client that can be an aiokafka producer. A model-written tester found two outages:

- `aiokafka_consumer_stalls_beside_leaderless_partition`: a consumer with its own client ID did not read that node's healthy partitions. aiokafka fails a whole ListOffsets response at one error.
- `aiokafka_sends_to_leaderless_partition`: the partitioner no longer avoided the partition, so about 40% of the records without keys waited without a limit.

Doing that only for transactional producers is impossible, since aiokafka asks any node for Metadata.

**Tests.** `tests/transactions/test_leaderless_partitions.py`.

**Cost.** Each commit of aiokafka takes a confirmed read in the coordinator and in each shard of its partitions. Not measured.
An empty `send_batch` to a partition without other records fails the transaction.
