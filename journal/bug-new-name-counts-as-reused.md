# A position of a grandparent was taken for one of a dropped fork

**Found by** the independent tests of the core and of the clients.

**Symptom.** After 15,000 drops, a librdkafka consumer of a fork with a new name was assigned a position with its grandparent's epoch, and started at 0. A commit of it got `OFFSET_OUT_OF_RANGE`.

**Cause.** Names share 4,096 epoch bases, so nearly every log may have a predecessor. Every lower epoch but the parent's and the root's then counted as that predecessor's.

**Fix.** OffsetForLeaderEpoch, and a commit without a membership, look up the log of such an epoch. A live log with another name is no predecessor.

**Test.** `test_position_of_a_live_grandparent_is_not_taken_for_that_of_a_dropped_fork`.

**Cost.** A lookup of the fork in each such commit, and of the epoch's log; not measured.

**What remains.** The epoch of a *dropped* log with another name still counts as a predecessor's, and so does any such epoch in a member's commit or in a fetch. A producer that is older than a new name can still
start with a gap. An exact answer needs every name that was ever dropped. Forgetting old names instead would let their consumers skip records.
