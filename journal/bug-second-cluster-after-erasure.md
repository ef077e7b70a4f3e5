# Erased nodes formed a second cluster

**Found by** the developer of [cluster formation](cluster-formation.md), by reading. There were two ways.

**A node of release 0.1 that had admitted others without `initial_nodes` or seeds** formed a new cluster after an erasure, and only got a warning before it. It now
refuses to start until it has `seed_addresses`. The cost is one setting during the upgrade. The test is
`scenarios::member_of_a_larger_cluster_does_not_start_without_the_address_of_a_peer`.

**`cluster init` on erased initial nodes that are cut off** still forms a cluster. No fix can prevent that: empty disks, the same settings, no message from another node and an
operator's request are also exactly what the nodes of a new cluster see, so a refusal would refuse every formation.

That holds for nodes without seeds. One whose seed does not answer could refuse the request, which would cover the first node of a grown one-node cluster. That was not tried: a new
cluster's seeds can name nodes that start later, as in every simulated cluster with spare nodes.

The two clusters have different UIDs, so neither accepts [anything of the other](bug-foreign-data-directory.md) when the network heals.
And `cluster init` is refused while a cluster contacts an initial node, unless that cluster is evidently another one.

Three further ways were examined, and none separates the two runs. A cluster UID in the settings or in the command is also what the first formation was given. Waiting for all of `seed_addresses` would
refuse a first node whose seeds name the nodes that it is to admit, and no setting of three initial nodes names a later one. A record on the operator's machine is missing on any other, and would refuse a new cluster at old addresses.
