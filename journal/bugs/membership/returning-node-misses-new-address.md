# A returning node never learns a peer's new address from that peer

**Found by** the independent test of the operator's tools. Release 0.2 fails a step earlier: the moved node does not become ready.

**Symptom.** Three nodes used only `seed_addresses`. While node 3 was down, node 2 moved to another address. Node 1 then failed and node 3 returned. Nodes 2 and 3 acknowledged no append in 30 s.

**Cause.** `maintain_registration` announces an address only while the node's own map lacks it. Node 2's request to join has the new address, but `answer_join` needs the controller for a known sender.

**Fix.** None was attempted.

**Test.** The expected failure `returning_node_misses_new_address`.
