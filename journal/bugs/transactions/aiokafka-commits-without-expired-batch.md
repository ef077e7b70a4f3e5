# aiokafka committed without the batch of a partition that had no leader

**Found by** a model-written tester: `aiokafka_commits_without_expired_batch`. Release 0.4 has it too.

**Symptom.** One partition had no leader for over 40 s. The commit succeeded with the debit, and without the credit.

**Cause.** Metadata named the leader -1. aiokafka then fails the batch after `request_timeout_ms` (`drain_by_nodes`), and commits regardless. No node sees that batch.

**Fix.** Metadata names a listed node instead, to any client that can be an aiokafka producer. That node refuses the batch with a retriable error, which an idempotent producer repeats without a limit.

**Test.** `test_aiokafka_producer_is_told_of_no_partition_without_a_leader`.

**Cost.** An idempotent aiokafka producer waits for such a partition, instead of failing the send. A consumer with its own client ID can send that node fetches, which it refuses. Not measured.
