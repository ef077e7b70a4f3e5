# A forced recovery dropped forks that had lost nothing

**Found by** the independent test of the operator's tools.

**Symptom.** With a survivor that had every record, `cluster recover` dropped each severed descendant of a written
continuous fork. It printed only a count, and the audit log had no event.

**Cause.** `RewindShard` compared the survivor's end offsets with pin extents, which are only bounds below a continuous
ancestor or for an unresolved timestamp.

**Fix.** The survivor checks those prefixes against its merge lists and chunk summaries, and the catalog checks the
others. `RewindCheckedShard` drops the forks that fail, with a `fork.lose` event each, and the command lists them.

A fork whose continuous ancestor had lost all of its own records in a partition was still dropped, since a read would
find no merge list. Those records followed the survivor's end, so a fork point below it is whole. The rewind now keeps
that fork, and sets the ancestor's record count in its prefix to 0. It then pins that ancestor's later own records.
Under a stop, the same holds below the stop's offset.

Two further cases were [fixed later](recovery-drops-unverified-forks.md).

**Test.** `exact_ranges.rs` in `forklog-core`, and `tests/operations/test_forced_recovery.py`.

**Cost.** Protocol 5 adds the command, `ListInexactSources` and `FindLostForks`; below it the old check remains. A
recovery takes two calls for each 10,000 rows of prefixes in a shard; not measured.
