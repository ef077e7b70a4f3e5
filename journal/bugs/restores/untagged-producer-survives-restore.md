# A restore did not fence a producer that had started in a burst

**Found by** the audit of 0.4.0, and shown by a model-written tester: `untagged_producer_survives_restore.py`.

**Symptom.** The restored cluster committed a transaction's credit without its debit.

**Cause.** Only the first 128 IDs that a shard issued in one second had room for the cluster's tag. A transactional ID kept an untagged one in all later epochs.

**Fix.** From protocol 7, further IDs have a layout of their own, with the tag, and a new epoch replaces an untagged ID.

**Tests.** `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production`, `initialization_replaces_a_producer_id_without_a_tag`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production`, `initialization_replaces_a_producer_id_without_a_tag` with the fix disabled.

**Cost.** [A limit on the IDs of each second](../producers/agent-delays-production-producer.md). Not measured.
