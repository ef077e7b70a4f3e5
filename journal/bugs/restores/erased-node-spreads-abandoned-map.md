# An erased node passed an abandoned map to the restored cluster

**Found by** the independent test of the operator's tools, in the fix for [a later node](later-node-overwrites-restore.md).

**Symptom.** Two nodes were restored and the third was erased. It started first, beside a node that had joined after the backup. All nodes adopted that node's map, and a topic of the backup vanished.

**Cause.** An empty node took a map from any member, and its peers take a later map from a node that they know.

**Fix.** An empty node now follows the rule of a node with a map: while one of its configured contacts is still a member, and does not answer as empty, that one supplies the map. An initial node may too, since it is in every backup.

**Test.** `scenarios::erased_node_or_one_without_a_backup_takes_no_map_from_a_later_node`.

**Cost.** An erased node waits while its contacts and all initial nodes are down. Its log names the seed that ends the wait.

**What cannot be told apart.** If the later node is one of its seeds, or all its contacts were removed after the backup, the node has the inputs of an ordinary replacement of a disk, which must succeed.
