# A replay from a slow store discarded nearly all that it downloaded

**Found by** a model-written tester (`slow_store_stalls_replay.py`).

**Symptom.** Over 20 Mbit/s, the store sent about 100 MB in 45 s, and a consumer of 96 partitions received 3 to 12 MB.

**Cause.** Up to 128 reads shared the link, and each had 10 s for its whole response.

**Fix.** `ReadWindow` halves the number of concurrent reads whenever one is cut off after 5 s, down to 3, and raises it after fast ones. A read that cannot start within 5 s fails without a request.
The script's consumer now receives 40 MB of the 80 MB that the store sends; the first round of reads is still lost.

A timeout that restarts with each byte was not built. Fetches, the range buffer and the fills of replay nodes have deadlines of their own, at which 96 equally slow reads would still be dropped together.
Three reads of 2 MiB need 5 Mbit/s for each node. The calls of `peer_chunk.rs` keep their fixed 5 s.

**Tests.** `reads_adapt_to_a_slow_link_and_to_its_recovery`, which tests the window alone.

**Cost.** After an outage of the store, reads start with three at a time. Not measured.
