# A refused `cluster remove 3 4` removed node 3

**Found by** the independent test of the operator's tools.

**Symptom.** The error named only node 4, and node 3 was gone for good.

**Cause.** The command sends one request for each node, and returned at the first error.

**Fix.** It checks the whole list against the status first, and sends unknown IDs before those of members. If a concurrent change
still gets a later request refused, the error names the accepted nodes. It also learns the other nodes' addresses first, since the
removed one may be its only bootstrap server.

**Tests.** `pytest::test_request_for_several_nodes_changes_all_or_none`.

**Cost.** One more status request.
