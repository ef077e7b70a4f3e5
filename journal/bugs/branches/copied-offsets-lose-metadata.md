# A branch's copied offsets had no metadata

**Found by** a model-written tester, in release 0.4.0: `branch_drops_offset_metadata`.

**Symptom.** OffsetFetch on a branch returned production's offset with empty metadata. Kafka Streams keeps its stream time there.

**Cause.** The shards' answers, the commit history, branch points and the branch's catalog entry had only offsets.

**Fix.** Each has the metadata, from protocol version 7. `CopiedOffset` without metadata has the encoding of the earlier pair.

**Test.** `test_copied_offset_keeps_its_metadata`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_copied_offset_keeps_its_metadata` with release 0.4.

**Cost.** The metadata counts against the 1 MiB of a branch's offsets, and against the size and the budget of branch points. Not measured.
