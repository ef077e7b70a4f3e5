# A second process with a node's ID kept the real node in recovery

**Found by** the independent test of the operator's tools. A process started with node 3's `node_id` and `initial_nodes`. Each of the two made the other distrust
its disk, 224 times in 23 s, and with node 2 down no append succeeded.

**Cause.** An inbound Raft connection replaced the earlier one of its ID unchecked, and only a node with seeds and no map was checked when it joined.

**Fix.** The handshake carries a random ID of the process, and a peer [dials back](second-cluster-on-reused-address.md) to compare it. A request to join, or to
change an address, is refused while another process of the cluster answers at the ID's address, and the sender exits. Comparing addresses instead would not have worked:
a copied `initial_nodes` makes the duplicate advertise the real node's address.

A node with its data exits only if its address is not the registered one, or another process answers at it. Otherwise a restored copy of the
cluster on a contact's address could stop a real node.

**Test.** `scenarios::second_process_with_a_running_nodes_id_exits`, with an empty and with a copied disk.

**Cost.** A node that restarts at another address waits up to 2 s longer if its old address is silent.
