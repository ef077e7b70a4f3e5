# A forced recovery after a split deleted partitions that the survivor had

**Found by** the audit of 0.4.0 (W14), and shown by a model-written tester: `recovery_empties_split_partitions`.

**Symptom.** A replica failed between a split's copy and its import, and the other two were lost. After `cluster recover`, two whole
partitions were empty, although nothing had been appended since.

**Cause.** The child continued empty, and the recovered parent released the partitions because the map called the split finished.

**Fix.** Before it forces any shard, the recovery asks both survivors. If the child lacks the import, and the parent has no release in its
state or in its unapplied entries, `ReopenSplit` makes the split pending again. The ordinary driver then repeats it. The parent's rewind
decides on the forks of those partitions, so they survive too. The child refuses all requests until its import (`AwaitImport`), since a node
can still route by the earlier map.

**Rejected.** Importing in the child's first entry while the split stays finished. The parent would have to hold back its release, its
uploads and its collector, and the rewind would need the parent's offsets for the child. A pending split has all that already.

**Not fixed.** A survivor that has missed two splits of one lineage: the map has one pending split for each shard, so only the last split of a
parent is reopened, and only if its child has not split. A forced recovery can also still keep a part of a transaction, since each
shard keeps what its own survivor has.

**Test.** `survivor_that_lacks_the_import_of_a_finished_split_keeps_the_records_of_its_parent`, which asserted the loss before.

**Cost.** Protocol version 7. The moved partitions serve only after the second copy. Not measured.
