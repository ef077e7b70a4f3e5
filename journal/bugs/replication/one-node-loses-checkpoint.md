# A one-node cluster refused all appends after its checkpoint was deleted

**Found by** the independent test of [the fix for deleted files](unwritable-replica-keeps-leading.md). The write cache filled, since no checkpoint became durable.

**Cause.** A checkpoint is a file of changes, and only a peer's snapshot could replace a missing one.

**Fix.** A node that starts without peers keeps its checkpoints open. If the name is gone at the next write, it compacts the open file into a new one.

**Test.** `scenarios::only_node_writes_its_deleted_checkpoint_again`.

**Cost.** One descriptor for each of the first 256 shards. A restart before the next checkpoint still finds the file missing.

## A corrupt file

**Found by** the audit of 0.4.0: `one_node_corrupt_checkpoint`. The compaction of a checkpoint reads the file, so that fix did not help, and neither did it above shard 255.

**Fix.** A group's only member that finds its file damaged proposes a checkpoint, and writes its whole state from memory at that entry. The checkpoints whose changes were discarded meanwhile become durable with it.
A shard has a second encoder for that, which lists every field, so a new one does not compile without it. The catalog remembers its stored keys, and marks them all as changed.

**Tests.** `only_node_writes_its_corrupt_checkpoints_again`. The core's test replicas also compare the second encoder with their accumulated changes.

**Cost.** The encoding holds the replication thread, by calculation for about a microsecond for each key. The catalog keeps a set of its keys. Neither was measured.
A node that stops before a compaction or the scrub has found the damage still has no other copy. It starts, and never becomes ready: `test_only_node_starts_with_a_corrupt_checkpoint` is an expected failure.
