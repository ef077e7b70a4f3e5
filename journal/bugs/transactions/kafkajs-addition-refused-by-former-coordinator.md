# A drain made a kafkajs commit succeed without a record (partly fixed)

**Found by** a model-written tester, who also drafted the fix: `kafkajs_addition_refused_by_former_coordinator`. Release 0.4 has it too.

**Symptom.** A send with keys and explicit partitions and its commit succeeded, and one record was missing. It took one `cluster drain` or SIGTERM. Without a proxy, it hit 2 of 7,639 commits over 11 drains.

**Cause.** kafkajs looks up its coordinator once for each leader of a send. One lookup named the former coordinator, which answered `NOT_COORDINATOR`, so that partition was no participant. The other additions succeeded at the new coordinator.
The retry routed the partition to a node that had already answered, and omitted it. The commit's connection had carried each successful addition, so [no check](kafkajs-retry-loses-records.md) saw the failure.

**Fix.** Each node records when it last refused an addition of a kafkajs producer. If the coordinator's shard has moved since InitProducerId, and the client has read Metadata, the commit asks all nodes for such a refusal.
A node that was lost or has started meanwhile counts as one. The period begins at the connection's previous commit, but at most 2 s before the transaction's first addition.

**What remains.** Those 2 s are a bound on kafkajs's first backoff of 300 ms and its Metadata request, and no proof: a slower retry is not detected. No test shows that.

**Tests.** `test_addition_that_a_former_coordinator_refuses_hides_no_record`, seen failing. The script is refused with a drain and with SIGTERM, and its control commits.
`test_transactions_of_another_coordinator_fail_no_commit` now waits 2.5 s before each transaction, since its commits directly after a stop are refused by design.

**Cost.** Whole commits are refused within that period too. With 14 producers and 11 drains in 60 s, one run each, 337 of 15,926 commits were refused, against 240 of 18,680. The first run used a debug build.
A commit after a move of the coordinator can take one call to each node. Protocol version 7 has one more `ProducerEvent`.
