# Folding kept lost objects from being uploaded again

**Found by** the independent test of the object store. The store returned from an outage without its recent objects. The leader folded
their chunks before the replicas had uploaded them again, and a rolling restart deleted the last copies: 0 of 3,900 records were readable.

**Cause.** Chunks were folded by age alone. A replica replaces only a chunk that the shard lists itself, and a restart forgets the copies of folded ones.

**Fix.** The leader and a second node must find every object, and the second node the manifest too. A chunk in a lost object stays resident,
so any replica can still replace it, and the chunks after it are folded. Waiting until every replica has evicted was rejected: one dead
node would stop all folding.

**Test.** `a_chunk_whose_object_is_lost_is_not_folded`.

**Cost.** Two HEAD requests for each folded object. Nothing is folded while only one node reaches the store. A lost object leaves up to 127
earlier chunks resident. The second node is asked from protocol 5. Not measured.
