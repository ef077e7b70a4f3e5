# A replay ended normally after its topic was recreated

**Found by** a model-written tester, with `python_replay_hides_recreation.py`.

**Symptom.** `replay_records` yielded none of the old records, and raised nothing.

**Cause.** An end-of-partition event of the new log lay above the range's end, and completed it. Only records were checked for their log.

**Fix.** If such an event has ended a range, the replay checks that its log still exists before it returns.

**Test.** `test_replay_does_not_end_at_the_end_of_a_recreated_topic`.

**Cost.** One more request for a replay whose ranges end without a record.
