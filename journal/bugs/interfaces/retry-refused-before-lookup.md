# The retry of a stored HTTP append got a final refusal

**Found by** a model-written tester, with `http_retry_refused_by_record_rules.py`, `keyed_retry_misses_first_attempt.py` and `keyed_retry_refused_after_growth.py`.

**Symptom.** After a timestamp had aged, or the topic had got `cleanup.policy=compact` or a partitioner, the retry of a stored append got 400.
The corrected request then stored a record twice, or got 422.

**Cause.** Only the size limits and the quotas looked for an earlier attempt before they refused. The record rules were checked later, and an append
of several keys needed the current mapping before it looked up the stored one. A topic's first partitioner did not count as a change, although
earlier requests had named their own.

**Fix.** Every final refusal of an append goes through the lookup, also one that comes up between two of the node's own attempts. The lookup's
placeholder batch passes no config, so `max.message.bytes=1` cannot refuse it. If the topic refuses a request's mapping, the node asks whether the key has a
stored one, without storing any. The first partitioner counts as a change.

**Rejected.** Recording only the time of the first value would spare the cost below. The version would not rise then, so a retry could not fence a
first attempt that is still in flight.

**Tests.** `tests/http_api/test_append_retries.py`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_keyed_retry_passes_a_new_mapping`, `test_retry_passes_a_new_record_rule` with release 0.4.

**Cost.** Setting the first partitioner of a topic with several partitions now has the costs of a replacement: keyed appends take up to two more commits
for an hour, and one with only `expected_offset` must name its partition. Not measured.
