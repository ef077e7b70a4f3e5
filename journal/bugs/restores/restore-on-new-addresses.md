# A backup never started on new addresses

**Found by** the independent test of the operator's tools. Once a voter of the controller had joined by seeds, copies of the nodes on other addresses all ran, and none became ready.

**Cause.** A new address took effect only through the controller, which needed that node's answer. No setting gives a node the address of a peer that has joined.

**Fix.** A node whose address is still not registered 3 s after its start announces it to every address that it knows or learns from the answers. A peer uses it until the map has it,
if the sender answers there with the cluster's UID, and no member answers at the old address. That is the condition under which the controller accepts the change too.

**Test.** `scenarios::cluster_with_joined_voters_restarts_on_new_addresses`.

**Cost.** One peer request, which only goes to a process whose handshake shows that it knows it. So it also works for a backup at an earlier protocol version.
