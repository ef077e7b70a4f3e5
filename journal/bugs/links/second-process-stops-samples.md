# A second link process stopped the samples

**Found by** a model-written tester: `second_process_stops_samples`. Release 0.4.0 refuses no such fork.

**Symptom.** With two processes and a long transaction in another topic, each fork at the end was refused.

**Cause.** The first process sampled only after its own copier or a finished confirmation had seen a transaction, and the confirmation waited for the open one.

**Fix.** The entry that stores [the writers](chained-links-split-transaction.md) reports any unconfirmed transaction.

**Test.** `test_open_transaction_of_another_topic_refuses_no_fork_with_two_processes`.

**Cost.** The first sample can take 2 s.
