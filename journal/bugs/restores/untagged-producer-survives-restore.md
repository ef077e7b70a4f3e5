# A restore did not fence a producer that had started in a burst

**Found by** the audit of 0.4.0, and shown by a model-written tester: `untagged_producer_survives_restore.py`.

**Symptom.** The restored cluster committed a transaction's credit without its debit.

**Cause.** Only the first 128 IDs that a shard issued in one second had room for the cluster's tag. A transactional ID kept an untagged one in all later epochs.

**Fix.** From protocol 7, the shard continues with the IDs of the next second, and a new epoch replaces an untagged ID.

**Tests.** `burst_continues_with_the_tagged_ids_of_later_seconds`, `initialization_replaces_a_producer_id_without_a_tag`.

**Cost.** Above 128 new producers a second in one shard, the time in their IDs runs ahead. Such a producer counts as newer than a topic that is recreated meanwhile, and gets a sequence error there. A forced recovery before the clock has caught up can issue such IDs again. Not measured.
