# A stream with `end_offset` missed a compacted key

**Found by** a model-written tester, with `bounded_stream_misses_compacted_key.py`.

**Symptom.** The stream completed with 40 of 41 keys, although each had a committed value during all of it.

**Cause.** Only a stream that ended at the partition's end checked the compaction horizon after its last page.

**Fix.** Each stream with an end checks it, unless the horizon was above that end at the first page. Such a request is for a range of the compacted log, which stays readable.

**Test.** `test_stream_fails_if_compaction_passes_its_requested_end`.

**Cost.** One more empty read at the end of such a stream.
