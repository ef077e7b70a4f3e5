# A forced recovery repeated the producer IDs of a burst

**Found by** reading [the fix that tags every ID](../restores/untagged-producer-survives-restore.md). No release has it.

**Symptom.** One shard issued 2,000 IDs, and was then recovered from a replica that had missed them. All 10 later producers got an ID that was in use,
with and without transactional IDs. A log can take such a producer's batch for a retry. A restore is not affected, since it changes the tag.

**Cause.** Above 128 IDs a second, a shard took those of later seconds. After a recovery, only the time keeps an ID from repeating.

**Fix.** The leader answers once the ID's second has begun. So a producer also never counts as newer than a topic that was recreated after its start.
A lead above 10 s is not awaited, so that a clock that was set back cannot stop new producers. Such a clock could already repeat IDs in release 0.4.
A burst reaches that lead only with over 1,280 pending or abandoned requests in one shard.

**Rejected,** by reasoning: skipping IDs after a recovery. The lead has no bound, and the skip would date all IDs ahead for hours.

**Test.** `tests/operations/test_recovered_producer_ids.py`.

**Cost.** A shard starts 128 producers a second, and further ones wait. A clock that is set back by up to 10 s delays new producers as long. Not measured.
