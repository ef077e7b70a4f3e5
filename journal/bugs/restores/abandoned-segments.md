# Segments of an abandoned history were served as acknowledged records

**Found by** the independent test of the core.

**Symptom.** After `cluster recover`, or a restore with `cp -aT` over the old directories, a node that later installed a
snapshot returned 20 to 190 of 4,200 acknowledged records as other records. Empty disks then copied the wrong files from it.

**Cause.** A segment's name is its shard and a Raft index, and both procedures reuse indexes. The installation of a snapshot
skipped every name that was present, and the old file's own checksums were valid.

**Fix.** A file counts only if its index describes the chunks that the shard committed: their offsets, length, highest
timestamp and last append time. That is the identity that the chunk cache already relies on.

- A read, retention and an upload compare one chunk (`check_index`).
- The scrub, a repair, the source of a copy, and the installation of a snapshot compare a whole segment. The state maps a
  segment to ordinals and not to logs, so it keeps the XOR of the live chunks' digests in memory (`LiveChunks`).

**Rejected.**

- Comparing the root with the leader's at the installation. It misses files that an earlier release has already adopted,
  trusts a source that may have the wrong file itself, and cannot check the local copy of a chunk that the source has evicted.
- Deleting the files above the checkpoint at startup. A lost checkpoint would then erase a replica.
- Checking every present file at each installation. It reads the index of a whole history for a short lag. Files at or below the
  replica's own checkpoint are left to reads and the scrub.

**Tests.** `scenarios::abandoned_segments`, three tests.

**Cost.** No format or protocol change. 8 bytes of memory for each segment, a pass over a chunk's index for each cold read, and a second
read of the index for each scrubbed or copied segment. The time was not measured separately.
