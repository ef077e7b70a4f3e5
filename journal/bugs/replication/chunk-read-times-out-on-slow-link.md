# A read of a chunk from a peer had 5 s, however slow the link

**Found by** a model-written tester, by reading.

**Cause.** `PeerReader` put a fixed timeout around the whole call, so a response that needs longer never arrived.

**Fix.** The 5 s are now the timeout of the RPC client, which starts again while a response keeps arriving, as it did for snapshots. A peer with a hung disk sends only keepalives, and still times out.

Progress shows only in a response that takes over 2 s. A call that waits behind many shorter ones can still time out, and its repetition then finds a shorter queue.

**Test.** `a_chunk_may_outlast_the_call_timeout`. The remainder has no expected failure. The read is repeated, so a client sees only a delay, which it cannot tell from that of the slow link.
A deterministic test belongs beside that one, and was not written.

**Cost.** None.
