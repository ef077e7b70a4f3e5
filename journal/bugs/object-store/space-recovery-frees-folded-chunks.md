# A full follower freed live chunks, and a forced recovery lost them

**Found by** the independent test of the operator's tools. The fix for [a full node](../resources/full-node-never-frees.md) caused it. With an object store, a full follower lagged until the leader had
folded its chunks into manifests. After `cluster recover` from that follower, none of the 1,000 records that it had synced was readable.

**Cause.** The follower freed each chunk whose segment and ordinal the leader's checkpoint did not name. A manifest names neither, so folded chunks counted as deleted. The follower did not
install that checkpoint, so its own state had no object for them. The same happened before a snapshot's copy, which can fail.

**Fix.** Both paths look up the offsets of the leader's manifests in the replica's own state, and keep the chunks and local copies there. Only the replica's eviction frees those.
While the leader has a manifest, the periodic pass also keeps the segments after the replica's durable checkpoint, since its state may not name their chunks yet.

Rejected: freeing nothing while the leader has a manifest. A full follower with an object store would then stay full after a deletion.

**Tests.** `scenarios::full_follower_frees_deleted_chunks_and_keeps_folded_ones`, `scenarios::failed_snapshot_installation_frees_deleted_chunks_and_keeps_folded_ones`.

**Cost.** A lagging replica keeps folded chunks that it has not seen uploaded until it installs a snapshot, and needs space for that snapshot beside them. That [takes a reserve](full-follower-keeps-uploaded-chunks.md). Each pass makes one call
on the replication thread for 32 manifests. The time was not measured.
