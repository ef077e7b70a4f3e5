# Empty private topics exhausted the memory of each controller leader

**Found by** the independent stress test.

**Symptom.** An agent created 999 private topics of 100,000 partitions and appended nothing. At the next drop of any
fork, the controller's leader allocated 3.2 GB. The topics are in the catalog, so each next leader did the same.

**Cause.** The pin table had an entry for every partition of every root, and each private topic is a root. A usage
measurement likewise listed all partitions of each root, for each shard. A continuous child of a dropped fork had an
entry for each partition, whether or not the parent had a tail there.

**Fix.** The table has entries only for partitions that pin something, and stores whole tails as ranges of partitions.
A measurement scans the shorter list of a fork's rows and the shard's partitions, which `Placement` now computes by
stride.

**Test.** `wide_forks.rs` in `forklog-core`.

**Cost.** A hash lookup instead of an index for each pin below a topic's start; not measured.
