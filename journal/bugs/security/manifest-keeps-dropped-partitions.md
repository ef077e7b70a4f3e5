# A manifest kept a dropped topic's other partitions in the store

**Found by** a model-written tester, in release 0.4.0 and after [the fix for tails](dropped-tail-stays-in-shared-object.md): `manifest_keeps_dropped_partitions.py`.

**Symptom.** A topic with small partitions was dropped while a fork had one of them. The records of the others stayed in the store for as long as that fork lived.

**Cause.** Small logs of a topic share objects, and a sweep repacked no object that a manifest lists.

**Fix.** A sweep also counts the chunks in the manifests of dropped topics. If one of them shares an object that is longer than its live chunks, the leader copies
all chunks of that manifest, writes a new manifest, and commits `ReplaceManifest` (protocol version 7). The next sweep queues the old objects. A replay node that still has the old manifest asks a storage node, and counts no damage.

**Rejected,** by reasoning. A new manifest that keeps some old objects is unsafe: a former leader's sweep finds the old manifest deleted, and takes all its objects for unused.
Unfolding the manifest would need memory in proportion to the history.

**Second fix.** A fork that inherited a part of a manifest still kept all of its chunks. The sweep now fetches the dropped topic's pins, which never grow, and copies only the chunks that they overlap.
The new manifest lists the others without an object, so its summary, and with it the shard's state and the replay nodes' caches, stay the same. Sizes still count those chunks.

**Test.** `a_dropped_partition_leaves_the_objects_of_a_pinned_manifest` and `a_dropped_topic_keeps_only_the_pinned_chunks_of_a_manifest`.

**Cost.** The pinned history of a dropped topic's small partitions is copied, and each sweep reads its manifests once more. A copy that outlasts the interval
of sweeps is repeated. Not measured.
