# An HTTP change that got 503 ran after its retry

**Found by** the independent fault test with a history checker. The link to the controller's leader was cut for 4 s, and a client repeated its request on the same connection.
The first attempt then shortened a lease that had since been renewed, or brought back a dropped fork.

**Cause.** The catalog lets only another connection's change supersede a command. The Kafka front end varies the connection's ID after each exchange, and HTTP did not.
HTTP also gave a pipelined request the time of the previous response, although it was sent earlier.

**Fix.** HTTP uses `OriginTracker`. An exchange ends at the first read from the socket after a response, so a request that was already buffered keeps the earlier time.
Waiting for a read that blocks, as Kafka does, would miss the end of an exchange when the next request arrives at once. A 503 also closes the connection, so nothing that was sent behind the refused request can pass for its retry.

**Test.** `test_pipelined_http_request_is_as_old_as_the_one_before_it`. The cut link needs network namespaces, and was checked with the script that found it.

**Cost.** A new connection after each 503; not measured.
