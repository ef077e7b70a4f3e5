# A one-node cluster refused all appends after its checkpoint was deleted

**Found by** the independent test of [the fix for deleted files](unwritable-replica-keeps-leading.md). The write cache filled, since no checkpoint became durable.

**Cause.** A checkpoint is a file of changes, and only a peer's snapshot could replace a missing one.

**Fix.** A node that starts without peers keeps its checkpoints open. If the name is gone at the next write, it compacts the open file into a new one.

Writing the whole state from memory would also repair corruption. It needs a second encoder for each state machine, and was not built.

**Test.** `scenarios::only_node_writes_its_deleted_checkpoint_again`.

**Cost.** One descriptor for each of the first 256 shards. A restart before the next checkpoint still finds the file missing.

**Still open:** `one_node_corrupt_checkpoint`. The compaction of a checkpoint reads the corrupt file. The fix to try is to write all keys from memory.
