# A node with less memory than its peers refused all appends

**Found by** the independent test of the core, with limits of 4096, 4096 and 512 MiB and no fault.

**Cause.** Only a leader proposes a checkpoint, at a size from its own budget. The small node's write cache filled with the entries of the shards that it followed.

**Fix.** A follower that has filled its own interval, and lacks spare memory, asks for a checkpoint in its heartbeat response.

**Test.** `scenarios::node_with_less_memory_than_its_peers_accepts_appends`.

**Cost.** The smallest replica decides a shard's segment size. The request uses a field that earlier releases send as 0 and ignore, so it needs no protocol version.
