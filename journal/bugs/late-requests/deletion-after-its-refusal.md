# A pipelined deletion that arrived after a refusal deleted the recreated topic

**Found by** the independent test of the [fix for late requests](late-requests-still-run.md), with a gap of 1.3 s.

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
- **An append whose retry another node refused** ([since fixed](append-after-its-refusal.md) for refusals that reach a shard). This can be told apart. Sending each refusal to all peers would cover the nodes that are reachable,
  and keeping it in the shard all of them. Neither is built. The first was reviewed again, and not measured. A refusal that waits for every peer hangs while one is down,
  and one that waits for a limited time misses a node that is cut off or paused, which is the likely cause of the retry on another node. A refused client would also cause a message to every peer, so it needs a rate limit.
  The shard is the better place: each attempt must pass it, and it needs no controller. That takes a new entry type and replicated state, and a refusal would then need the shard's majority.

## A late request behind an answered one

**Fix.** DeleteTopics by name, DeleteRecords, CreatePartitions and changes of configs are also refused if another client has reused the name since the connection's handshake, whatever responses followed.
A client is a principal, client ID and host, and 16 bits of its digest are part of each of its connection IDs. Java's and kafka-python's admin clients do not pipeline, and a request with an ID
is answered from its retry's outcome, so those keep the earlier rule.

**Tests.** `test_deletion_behind_an_answered_request_spares_the_recreated_topic` and `test_administrator_reuses_its_own_name_without_any_refusal`.

**Cost.** One retriable error for a connection that is older than the reuse, also if it was not idle. One more query of the controller if the target is newer than the connection; not measured. It needs protocol version 5.

**A failed attempt.** The first version also counted the client's own reuse. A single librdkafka client could then not delete and create one name repeatedly. Exempting only the connection that made the reuse is not enough:
each node names itself as the controller, so the client's next request can take any of its connections.

**What remains.** The client creates the name on connection 2, and connection 1 then carries Metadata, its response, and DeleteTopics. The node sees the same bytes at the same times whether the
client sent them after the creation, which is that plain use, or before it. Refusing fails a lone client that has no fault and no rival. Appends, commits and changes without a reuse
still count any response as proof of a recent request.
