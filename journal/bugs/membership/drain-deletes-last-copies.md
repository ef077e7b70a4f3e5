# A drain deleted the last copies of records whose objects were lost

**Found by** the independent test of related causes. The store had lost 10 objects while all three replicas had their records.
`cluster drain 1 2 3` exited with 0, and 0 of 3,600 records were readable.

**Cause.** A move deleted a replica's files without the check that an eviction makes, and a new replica copies no uploaded chunk.

**Fix.** The controller commits a move away from a running node only once that node has found the objects of its local copies. The
node replaces lost ones first, and asks another node if the store fails for itself. The status reports a move that has waited for 20 s.
A check just before the deletion of the files was rejected: the replica's state is stale by then, and the drain has already ended.

The first version looked for objects only on nodes that own the prefix, so a restored cluster could drain no node before its claim.
Seeds 30019 and 30054 of the simulator found that.

**Tests.** `a_drain_waits_until_lost_objects_are_uploaded_again`, `a_node_of_a_suspended_cluster_is_drained`.

**Cost.** Protocol 5. One HEAD request for each object of a moved replica, and at least 250 ms for each round of moves. Drains and balancing
wait while the store is down; the rebuild of a dead node does not. Not measured.
