# A restore did not fence a producer that had started in a burst

**Found by** the audit of 0.4.0, and shown by a model-written tester: `untagged_producer_survives_restore.py`.

**Symptom.** The restored cluster committed a transaction's credit without its debit.

**Cause.** Only the first 128 IDs that a shard issued in one second had room for the cluster's tag. A transactional ID kept an untagged one in all later epochs.

**Fix.** From protocol 7, the shard continues with the IDs of the next second, and a new epoch replaces an untagged ID.

**Tests.** `burst_continues_with_the_tagged_ids_of_later_seconds`, `initialization_replaces_a_producer_id_without_a_tag`.

**Cost.** A shard issues 128 IDs a second, and [further producers wait](../producers/recovery-repeats-producer-id.md). Not measured.
