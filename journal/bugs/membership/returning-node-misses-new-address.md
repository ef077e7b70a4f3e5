# A returning node never learns a peer's new address from that peer

**Found by** the independent test of the operator's tools. Release 0.2 fails a step earlier: the moved node does not become ready.

**Symptom.** Three nodes used only `seed_addresses`. While node 3 was down, node 2 moved to another address. Node 1 then failed and node 3 returned. Nodes 2 and 3 acknowledged no append in 30 s.

**Cause.** `maintain_registration` announces an address only while the node's own map lacks it. Node 2's request to join has the new address, but `answer_join` needs the controller for a known sender.

**Fix.** Each node already contacts one absent member every 500 ms. If that fails while it knows no controller leader, it now announces its address to that member too.
Announcing to all peers whenever the controller is down would open 7,000 connections a second in a cluster of 60.

**Test.** `tests/operations/test_changed_address.py`, which was the expected failure.
