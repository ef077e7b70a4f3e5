# A node that resumed reported the old partition count

**Found by** the independent test of the [fix for nodes that are cut off](../reads/old-partition-count.md).

**Symptom.** After `add-partitions` had succeeded, a node that had been paused gave the old count for about 10 ms. A replay node did so after a pause, and for up to 1.4 s after a cut.

**Cause.** Metadata waits for the newest map in the node's view, and after a pause that view is as old as the map. The change waited for no replay node.

**Fix.** A storage node reads its clock every 100 ms. After a gap of 400 ms, Metadata waits until a majority has reported its map versions, and the node has the newest. A change waits at least 500 ms for a node
that does not confirm it, so no shorter pause can span it. After 2 s without a majority, the rules for a node that is cut off apply.

The change also waits 2.2 s for a replay node that does not confirm it. By then that node's lease has ended, so it renews the lease before it answers, and it has noticed a cut.

| Option, not measured | Assessment |
| --- | --- |
| Wait for the next view | It is built from the reports that waited in the sockets, which look recent. |
| Detect the pause by the view's age | A view can be 1 s old without any pause. |
| Ask a majority for each Metadata request | A side that has only a shard's leader must serve production. |

**Test.** `test_resumed_node_never_reports_the_old_count`, for a storage node and a replay node. The cut has no regression test: with its links dropped, a replay node gave the old count in 5 of 5 runs before the fix, and closed the connection in 5 of 5 after it.

**Cost.** After a pause, Metadata waits for one round trip, or for 2 s without a majority. `add-partitions` takes 2.2 s longer while a replay node is down.

**Limit.** With more than 85 storage nodes, reports are so rare that a replay node needs more than 2.2 s to notice a cut. This follows from the intervals, and was not tested.
