# A stream with `end_offset` missed a compacted key

**Found by** a model-written tester, with `bounded_stream_misses_compacted_key.py`.

**Symptom.** The stream completed with 40 of 41 keys, although each had a committed value during all of it.

**Cause.** Only a stream that ended at the partition's end checked the compaction horizon after its last page.

**Fix.** Each stream with an end checks it, unless the horizon was above that end at the first page. Such a request is for a range of the compacted log, which stays readable.

**An argument for that answer, refuted below.** Each record that it omits had been replaced by a later one and removed when its page was read, so a page or a fetch at that time omits it too, and no read can return it again.
The fixed stream differed: a record that the range had when its first page was read was missing from a state that the stream promised. Nothing in a request tells a reader of old offsets from one that wants a state as of `end_offset`,
and refusing both would make every range below the horizon unreadable as a stream, which release 0.4 documents. A fork gives such a state, or is refused.

**Second find.** A model-written tester's `stream_below_horizon_loses_key` ran a second pass during such a stream. It ended without an error with 40 of 41 keys, and so lacked a record that the range had at its first page.
A stream with `follow` and `end_offset` had no check at all.

**Second fix.** Each stream with an end and several pages fails if the horizon afterwards exceeds both that end and the horizon of its first page.
`consume --until-end`, `replay_records`, searches and queries always end at the partition's present end, which no earlier pass exceeds, and check without a condition. MCP has no stream.

**Third find.** A model-written tester's `stream_misses_pass_during_first_page` slowed the first page with 160 other readers. 3 of 32 streams lacked a key, since that page reads the horizon after its scan.
A stream with `end_offset` now reads the horizon before its first page, and a stream of one page is checked too.

**Tests.** `test_stream_fails_if_compaction_passes_its_requested_end`. Two of its three cases fail without the second fix. `test_stream_fails_if_a_pass_ends_during_its_first_page` depends on a race to fail without the third.

**Cost.** One more empty read at the end of such a stream, and one before a stream with `end_offset`. A long stream below the horizon of a topic with frequent passes can fail repeatedly; a fork or pages read it.

**Verdict on the replaced script.** A model-written tester, who wrote neither, found `test_stream_fails_if_compaction_passes_its_requested_end` **at least as strict** as `stream_below_horizon_loses_key`.
Its case with an earlier pass has the script's history. It also requires the error's text, where the script accepted any broken stream, and that an undisturbed stream below the horizon has all 41 records.
With only the second fix's comparison disabled, exactly that case failed. `test_stream_fails_if_a_pass_ends_during_its_first_page` failed in one run with release 0.4, and can pass by chance without its fix.
