# A node that returned after all its peers had left never caught up

**Found by** the review of the membership fixes. Its shards stayed at two replicas.

**Cause.** It fetched maps only from addresses in its own map, and took an offered one only if that map had no peer.

**Fix.** It also takes the newer map of its cluster from a sender that its own map lacks, if that map has removed every other member that it knows.
Without that condition, a [node of an abandoned history](../restores/later-node-overwrites-restore.md) could replace the map.

**Test.** `scenarios::node_that_returns_after_all_its_peers_were_replaced_catches_up`.

**Cost.** None.
