# Erased nodes formed a second cluster

**Found by** the developer of [cluster formation](../../decisions/cluster-formation.md), by reading. There were two ways.

**A node of release 0.1 that had admitted others without `initial_nodes` or seeds** formed a new cluster after an erasure, and only got a warning before it. It now
refuses to start until it has `seed_addresses`. The cost is one setting during the upgrade. The test is
`scenarios::member_of_a_larger_cluster_does_not_start_without_the_address_of_a_peer`.

**`cluster init` on erased initial nodes that are cut off** still forms a cluster. No fix can prevent that: empty disks, the same settings, no message from another node and an
operator's request are also exactly what the nodes of a new cluster see, so a refusal would refuse every formation.

That holds if no seed names a node that has kept its data. `tests/known_bugs/init_forms_second_cluster.py` shows that case.

**With such a seed it is fixed**, which covers the first node of a grown one-node cluster. The cause was that the request asked only the initial nodes. Before it starts any of them, each now asks its
seeds, and refuses unless all answer that they have no cluster. A node of release 0.2 checks none.
The tests are `scenarios::erased_first_node_that_is_cut_off_from_its_seeds_refuses_the_request` and `request_waits_for_the_seeds_of_every_initial_node`. In the earlier script, which kept the seed, `cluster init` exits with 1.

The cost is that a new cluster's seeds must run before `cluster init`; the error names the seed. The documented formation has no seeds. Simulated clusters with spare nodes have seeds that start later,
so they now form through the launcher's file, and `member_of_a_larger_cluster_does_not_start_without_the_address_of_a_peer` starts its second node before the request.

The two clusters have different UIDs, so neither accepts [anything of the other](foreign-data-directory.md) when the network heals.
And `cluster init` is refused while a cluster contacts an initial node, unless that cluster is evidently another one.

Two further ways were examined, and none separates the two runs. A cluster UID in the settings or in the command is also what the first formation was given.
A record on the operator's machine is missing on any other, and would refuse a new cluster at old addresses.
