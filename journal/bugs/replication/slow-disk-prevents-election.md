# A survivor with a slow disk prevented elections

**Found by** the independent test of suspected bugs. With syncs of 300 ms on one node and another node killed, 16 of 48 shards had no leader after 60 s.

**Cause.** A campaign was repeated after 150 to 450 ms. A vote and its request each wait for syncs, so every campaign was replaced before its vote arrived.

**Fix.** That time starts when the replica's own vote is durable, and doubles with each term in a row without a leader, up to 16-fold. Failed pre-votes do not count, so a partition builds up no delay.

The backoff alone failed the scenario: a leader whose sync took over 1.2 s handed over to an equally slow follower, the transfer timed out, and the elections began again. A stalled leader now hands over only to
followers that form a quorum without it, and have been in sync for three election timeouts.

**Test.** `scenarios::survivor_with_a_slow_disk_elects_a_leader`.

**Cost.** After two failed elections in a row, the third starts 300 to 900 ms later instead of 150 to 450 ms.
