# `EMFILE` and `EINTR` stopped a node

**Found by** the independent test of the core, with idle connections up to the open-file limit, and by the [review of durability](../../testing/durability-review.md).

**Cause.** Every error of a directory's sync, a checkpoint's replacement or a WAL write counted as a failed sync, also one that had no effect.

**Fix.** Those operations are repeated after a shortage of descriptors or an interruption. A failed sync still stops the node.

**Tests.** `scenarios::shortage_of_descriptors_stops_no_node`, `scenarios::interrupted_wal_write_is_repeated`.

**Cost.** None.
