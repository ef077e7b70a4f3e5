# DeleteRecords removed keys from a compacted topic

**Found by** a model-written tester, with `delete_records_trims_compacted_topic.py`.

**Symptom.** The request succeeded on a topic with `cleanup.policy=compact`, and the only values of keys were gone.

**Cause.** The handler did not test the policy.

**Fix.** It answers `POLICY_VIOLATION` unless the policy has `delete`, as Kafka does, and as it already did for a fork. It reads the policy under the map lease.
Only librdkafka and the `forklog` command were run against it, since the refusal is final by design.

**Test.** `test_delete_records_needs_the_policy_delete`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_delete_records_needs_the_policy_delete` with release 0.4.

**Cost.** Trimming such a topic takes `compact,delete` first.
