# An admin client deleted a name twice

**Found by** the independent test of the clients, with Java's client 3.8.1 and kafka-python.

**Symptom.** In `deleteTopics([a, b])`, `a` was refused as late and `b` was deleted. The client sent both names again, which deleted a newer `b`, or reported `b` as unknown.

**Cause.** In Kafka, `NOT_CONTROLLER` means that nothing was done, so clients repeat the whole request. A node gave it to single entries.

**Fix.** If an entry of CreateTopics, DeleteTopics or CreatePartitions has or may have taken effect, the refused ones get `THROTTLING_QUOTA_EXCEEDED`, with their own message.
Java's client repeats only those.

**Test.** `test_refused_entry_does_not_make_the_client_repeat_the_whole_deletion`.

**Cost.** Other clients report that error, and the caller repeats the entry.
