# Forming a cluster once

**Problem.** Empty initial nodes formed a cluster as soon as they saw each other. In a cluster that had grown from three nodes to
seven, the three, erased and cut off, formed a second one. An erased former one-node cluster did so without any cut.
An empty disk cannot tell a new cluster from a lost one, so an operator has to.

| Option | Assessment |
| --- | --- |
| A setting such as etcd's `initial-cluster-state` | It stays in the configuration, and applies again after an erasure. Not built. |
| Start the controller's group at once, and gate only its first entry | It needs no new peer request. But the erased voters would finish their recovery against each other, and later vote in the real group with empty logs. Not built. |
| `cluster init` starts the controller's group | Chosen. |

The receiver asks all initial nodes whether they know of a cluster, and then starts the voters. The second message names each
node's random boot ID, so a delayed one misses a node that was erased since. Raft makes concurrent requests agree.
A node's answer counts only after it has run for 3 s, three report intervals, or a request straight after an erasure would
precede the members' reports. That adds at most 3 s to a new cluster's start.

**Rejoining.** An erased node may know no address of a node with the map, since a report carries no peer address. Members therefore send their
join request to members without a map, which fetch it from the sender. At first they contacted only absent members. That failed in the scenario
once nodes polled silent peers for their reports: the erased node answered, counted as alive, and was never contacted.

**Local clusters** leave a file in each new `data_dir` instead of sending the request. `forklog dev` can be given only the hash of
the administrator's password, and a flag would end up in start-up scripts. The file goes with an erased directory.

**Remaining.** A release 0.1 node that admitted others without `initial_nodes` or seeds only gets a warning, since refusing to
start would break its rolling upgrade. And `cluster init` on erased nodes that are cut off does form a second cluster.
