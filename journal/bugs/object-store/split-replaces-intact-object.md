# The child of a split replaced an intact object

**Found by** a model-written tester, 4 times in 94 splits.

**Symptom.** A node logged "replaced a missing or truncated object" just after a split, and uploaded the chunks again. Nothing was lost.

**Cause.** The child has its state before the map has the split. Its evictor then looked for an inherited object in the child's directory instead of the parent's, and so did the peer that confirmed the loss.

**Fix.** The evictor skips a shard until the node's map has its split, as the reconciliation of its segments already did.

**Test.** `child_misses_no_inherited_object_before_the_map_has_its_split` counts the failed lookups.
A first version counted uploads, and passed without the fix: those need a chunk that the child has copied before its upload.

**Cost.** The child's copies are evicted up to one pass later.
