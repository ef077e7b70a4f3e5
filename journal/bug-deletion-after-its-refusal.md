# A pipelined deletion that arrived after a refusal deleted the recreated topic

**Found by** the independent test of the [fix for late requests](bug-late-requests-still-run.md), with a gap of 1.3 s.

**Cause.** The refusal was only held for 1 s. Whatever arrived after it looked like the retry.

**Fix.** The refusal ends the connection, so a retry needs a new one. The socket is corked, and the response leaves in one packet with the shutdown.
Otherwise a caller that repeats at once could write to the closing connection.

**Tests.** `test_deletion_that_arrives_after_a_refusal_spares_the_recreated_topic`. The scenarios for late requests now repeat on a new connection if theirs was closed.

**Cost.** Other requests on that connection fail as after any disconnection. The refusal no longer takes 1 s.

## What remains

- **kafka-python keeps its connection, and the delay of 1 s.** By its source, it discards a response that it reads together with the end of the stream, and it repeats at once on the same connection,
  so no time for a shutdown is safe. Its calls block, and a timeout closes the connection, so only several threads can pipeline two changes.
- **A late request behind one that was not refused.** A node sees Metadata, its response, and then DeleteTopics, whether both were sent before the name was reused or after it.
  Refusing on every connection that is older than the reuse would separate them. It would also fail the deletions of every long-lived admin client of librdkafka, which does not retry, without any fault.
- **An append whose retry another node refused.** The shard would have to keep the refusals; not built.
