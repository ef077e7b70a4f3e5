# A replay node with a hung disk never reached a new storage node

**Found by** the independent test of replay nodes. The partitions of a node that had joined since the hang stayed unreadable, while the replay node was ready.

**Cause.** One task updated the peers' addresses and stored the map, so a hung write stopped both. A storage node's task had the same order.

**Fix.** A replay node stores maps in a task of its own. A storage node applies new addresses each second while it waits for its disk.

**Test.** `a_replay_node_with_a_hung_disk_reaches_a_new_storage_node`; the storage node's half has none. **Cost:** a replay node stores a map up to 250 ms later.
