# A severed fork of a continuous fork pinned records after its fork point

**Found by** the independent test of forks.

**Symptom.** A snapshot of a continuous fork with 50,000 own records pinned the topic's next 50,000 records. The disk
budget assumes that a severed fork's pin cannot grow, so production was refused for lack of space. The snapshot also
kept the whole tail of its dropped parent.

**Cause.** Only the shard knows how a continuous fork interleaves its records with its parent's. The pin table used
bounds instead: all of each continuous ancestor's tail, and in the logs below it the fork's own end, and a start
lowered by all of the ancestors' records.

**Fix.** For such a prefix the table has a `MergedPin`: the ranges in the offsets of the nearest written continuous
ancestor, shared by all forks that read the same logs. The shard's leader translates it through its merge lists, in a
confirmed read. If a list is missing or short, it keeps the bounds. A usage measurement has the shard translate
such prefixes too.

**Rejected.** Subtracting `Merge::record_count` from the end deletes readable records when the fork point is below the
parent's end. An unconfirmed read can miss a promotion's run, which also lowers the end. Paging the prefixes from
different pin tables can miss a child whose parent is dropped between two pages.

**Test.** `exact_ranges.rs` in `forklog-core`. The random model collects with these pins, and compares every read.

**Cost.** Protocol 5 adds `GetExactPins` and `ListInheritedExtents`; below it the bounds remain. One confirmed read for each 512 such ranges in a
collection pass; not measured.
