# A forced recovery repeated the producer IDs of a burst

**Found by** reading [the fix that tags every ID](../restores/untagged-producer-survives-restore.md). No release has it.

**Symptom.** One shard issued 2,000 IDs, and was then recovered from a replica that had missed them. All 10 later producers got an ID that was in use,
with and without transactional IDs. A log can take such a producer's batch for a retry. A restore is not affected, since it changes the tag.

**Cause.** Above 128 IDs a second, a shard took those of later seconds. After a recovery, only the time keeps an ID from repeating.

**Fix.** A burst [takes no ID of a later second](agent-delays-production-producer.md). So a producer also never counts as newer than a topic that was recreated after its start.
A clock that was set back can still repeat IDs after a recovery, as in release 0.4.

**Failed attempt.** The leader first answered once the ID's second had begun. That let agents delay production, and did not cover a lead above 10 s.

**Rejected,** by reasoning: skipping IDs after a recovery. The lead has no bound, and the skip would date all IDs ahead for hours.

**Test.** `tests/operations/test_recovered_producer_ids.py`.

**Cost.** A limit on the IDs of each second.
