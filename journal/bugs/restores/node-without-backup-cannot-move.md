# A node that was restored without a backup could not change its address

**Found by** a model-written tester: `node_without_backup_cannot_move`.

**Symptom.** On another machine, the node of `--without-nodes` exited with "node_id 4 belongs to the node at" its old address, and its shards stayed down.

**Cause.** Its directory has the new UID and no map, so it asked to join as a new node, which may not take an ID at another address.

**Fix.** A node with a UID and no map first takes the map of a contact with that UID, if that lists it. It then announces its address like
the other members, which needs no controller.

**Rejected.** A map in the plan. A plan is made from the manifests alone, which have only the topology.

**Test.** `test_node_without_a_backup_joins_at_another_address`.

**Cost.** None.
