# A copy without transactions refused forks while its source had no controller

**Found by** a model-written tester: `source_fault_invents_transactions`. A regression of [this fix](linked-fork-splits-transaction.md).

**Symptom.** After a restart of `link run`, records were copied, but each fork at the end was refused.

**Cause.** The process learned from the configs that the source is forklog, and they need its controller. Without a description, batches count as transactional, and their confirmation needed it too.

**Fix.** If the configs take over 250 ms, the process sends `DescribePartitions` on a connection of its own. An answer shows that the source is forklog. The configs are then read only for holes.
That alone failed: each DescribeConfigs held the shared connection for 3 s, so the descriptions timed out behind it. The configs now have a client of their own.

**Test.** `test_aborted_transaction_is_copied_without_the_controller_of_the_source`, with `restarts_process`.

**Cost.** Each process has one more connection to the source. A Kafka broker whose first DescribeConfigs is that slow gets a request with an unknown API key, and closes that connection. No real broker was run.
