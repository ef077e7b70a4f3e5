# `cluster remove` reported a removal that had not finished

**Found by** the independent test of the operator's tools.

**Symptom.** It said "Node 4 is removed" while node 4 still voted in six shards, just when the node that it polled had restarted
on an empty disk.

**Cause.** A node that the status did not list counted as removed, and a node without a map lists only its `initial_nodes`.

**Fix.** For an unlisted node, the command repeats its request, whose answer the controller confirms.

**Tests.** `pytest::test_status_that_lacks_a_node_does_not_mean_that_it_is_removed`.

**Cost.** One more request at the end of a removal.
